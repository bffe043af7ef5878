/** The tables of the index, and access to them in any supported database. */
@NullMarked
package io.tierflow.history.store;

import org.jspecify.annotations.NullMarked;
