/** The node's deterministic part, which the simulator also runs. */
@NullMarked
package io.tierflow.node.core;

import org.jspecify.annotations.NullMarked;
