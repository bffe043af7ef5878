/** Keeps the tables of the index current, and within their limits. */
@NullMarked
package io.tierflow.history.index;

import org.jspecify.annotations.NullMarked;
