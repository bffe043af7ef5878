/** Decides whether a node is slow relative to its peers. */
@NullMarked
package io.tierflow.node.health;

import org.jspecify.annotations.NullMarked;
