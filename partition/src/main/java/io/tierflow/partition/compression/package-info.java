/**
 * Compresses each value once, on the leader. The log, the network and the stores of all replicas
 * carry the compressed form, and the engine sees only the original.
 */
@NullMarked
package io.tierflow.partition.compression;

import org.jspecify.annotations.NullMarked;
