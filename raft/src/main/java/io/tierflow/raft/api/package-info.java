/** What users of a Raft group see: sessions, statuses and settings. */
@NullMarked
package io.tierflow.raft.api;

import org.jspecify.annotations.NullMarked;
