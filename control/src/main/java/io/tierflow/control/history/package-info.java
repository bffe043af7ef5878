/** The settings of the history, the consumers of events, and their retention. */
@NullMarked
package io.tierflow.control.history;

import org.jspecify.annotations.NullMarked;
