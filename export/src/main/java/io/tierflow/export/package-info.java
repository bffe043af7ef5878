/** The source and the sinks of an export process. */
@NullMarked
package io.tierflow.export;

import org.jspecify.annotations.NullMarked;
