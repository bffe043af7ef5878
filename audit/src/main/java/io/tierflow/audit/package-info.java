/** The commands of the audit. */
@NullMarked
package io.tierflow.audit;

import org.jspecify.annotations.NullMarked;
