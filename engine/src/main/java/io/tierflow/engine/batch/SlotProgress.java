package io.tierflow.engine.batch;

import io.tierflow.engine.schema.SlotCursor;

/** What a {@link SlotPass} knows of one slot. */
final class SlotProgress {
  final int slot;

  /** Equal to the stored one, because only this pass writes it until it abandons the slot. */
  SlotCursor cursor = SlotCursor.getDefaultInstance();

  boolean isDone;

  /** The next order begins the slot again, from its cursor. */
  boolean hasFailed;

  /** The tasks and scans that remain must have no effect. */
  boolean isAbandoned;

  SlotProgress(int slot) {
    this.slot = slot;
  }
}
