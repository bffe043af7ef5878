/** The settings of a node process, from flags, the environment and a file. */
@NullMarked
package io.tierflow.node.config;

import org.jspecify.annotations.NullMarked;
