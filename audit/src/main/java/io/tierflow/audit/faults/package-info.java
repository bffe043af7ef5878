/** Injects faults into a local cluster by signals and file operations. */
@NullMarked
package io.tierflow.audit.faults;

import org.jspecify.annotations.NullMarked;
