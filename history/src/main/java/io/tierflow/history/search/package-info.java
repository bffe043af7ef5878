/** Answers Camunda's REST searches from the index. */
@NullMarked
package io.tierflow.history.search;

import org.jspecify.annotations.NullMarked;
