/** Reads instances and lists records for clients. */
@NullMarked
package io.tierflow.engine.query;

import org.jspecify.annotations.NullMarked;
