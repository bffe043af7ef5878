package io.tierflow.engine;

import io.tierflow.engine.api.EngineHost;
import java.util.BitSet;

/** The part of a test's host that records which slots' date timers are to be moved. */
abstract class DateReviewHost implements EngineHost {
  final BitSet dateReviewSlots = new BitSet();

  @Override
  public boolean needsDateReview(int slot) {
    return dateReviewSlots.get(slot);
  }

  @Override
  public void finishDateReview(BitSet slots) {
    dateReviewSlots.andNot(slots);
  }
}
