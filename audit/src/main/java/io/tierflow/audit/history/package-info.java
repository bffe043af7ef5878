/** The files that the recorder writes and the checker reads. */
@NullMarked
package io.tierflow.audit.history;

import org.jspecify.annotations.NullMarked;
