/** The program behind bin/worker-faults. It uses only the launcher and Camunda's Java client. */
@NullMarked
package io.tierflow.cli.trial;

import org.jspecify.annotations.NullMarked;
