/** The static files of the web console. */
@NullMarked
package io.tierflow.node.console;

import org.jspecify.annotations.NullMarked;
