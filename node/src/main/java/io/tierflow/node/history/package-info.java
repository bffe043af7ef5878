/** The threads that serve events and run the embedded index. */
@NullMarked
package io.tierflow.node.history;

import org.jspecify.annotations.NullMarked;
