/**
 * The volatile state of an engine, which finds due work in the slots' indexes. All of it is rebuilt
 * by scans, and its size depends only on the numbers of slots, job types and gateways.
 */
@NullMarked
package io.tierflow.engine.background;

import org.jspecify.annotations.NullMarked;
