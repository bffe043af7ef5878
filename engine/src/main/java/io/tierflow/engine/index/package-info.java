/**
 * Finds due work in the slots' indexes. This state is volatile: scans rebuild it, and its size
 * depends only on the numbers of slots, job types and gateways.
 */
@NullMarked
package io.tierflow.engine.index;

import org.jspecify.annotations.NullMarked;
