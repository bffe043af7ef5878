/** Results of benchmarks, as JSON and as text. */
@NullMarked
package io.tierflow.loadtest.report;

import org.jspecify.annotations.NullMarked;
