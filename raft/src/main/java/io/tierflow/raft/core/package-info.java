/**
 * The Raft protocol as a state machine. It takes messages, ticks and completions, and returns
 * effects. It never sends, schedules, syncs or calls a listener itself.
 */
@NullMarked
package io.tierflow.raft.core;

import org.jspecify.annotations.NullMarked;
