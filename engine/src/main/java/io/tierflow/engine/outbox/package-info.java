/** Sends commands to other slots until they are acknowledged. */
@NullMarked
package io.tierflow.engine.outbox;

import org.jspecify.annotations.NullMarked;
