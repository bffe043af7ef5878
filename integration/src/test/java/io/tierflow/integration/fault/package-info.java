/** Faults of processes, disks, clocks and links. */
@NullMarked
package io.tierflow.integration.fault;

import org.jspecify.annotations.NullMarked;
