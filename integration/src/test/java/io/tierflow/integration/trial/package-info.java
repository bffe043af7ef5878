/** A long trial of stock workers under faults, which bin/worker-faults runs. */
@NullMarked
package io.tierflow.integration.trial;

import org.jspecify.annotations.NullMarked;
