/** Clients that record every attempt and its result, and judge nothing. */
@NullMarked
package io.tierflow.audit.recorder;

import org.jspecify.annotations.NullMarked;
