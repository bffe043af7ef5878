/** Checks a recorded history against the promises, offline. */
@NullMarked
package io.tierflow.audit.checker;

import org.jspecify.annotations.NullMarked;
