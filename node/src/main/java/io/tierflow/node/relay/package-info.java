/** Carries the messages of two nodes through a third one while their own link is cut. */
@NullMarked
package io.tierflow.node.relay;

import org.jspecify.annotations.NullMarked;
