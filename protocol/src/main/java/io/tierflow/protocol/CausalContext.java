package io.tierflow.protocol;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.PartitionHeader;

/**
 * The highest checkpoint number and feature level that a partition or a gateway has seen. Both are
 * Lamport clocks that only the control leader increments: an owner merges each envelope and each
 * version of the metadata before it acts on them, and sends only through {@link #createEnvelope}.
 *
 * <p>An effect therefore never has a lower checkpoint than its cause, so the entries of all logs up
 * to one checkpoint form a consistent cut. And whoever receives something of a feature level may
 * store it. See journal/checkpoint-number.md.
 *
 * <p>Confined to its owner's event loop, except for {@link #getFeatureLevel}.
 */
public final class CausalContext {
  private long checkpoint;
  private volatile int featureLevel = FeatureLevels.SUPPORTED.getMin();

  public long getCheckpoint() {
    return checkpoint;
  }

  /** Thread-safe. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  public Envelope.Builder createEnvelope() {
    return Envelope.newBuilder().setCheckpoint(checkpoint).setFeatureLevel(featureLevel);
  }

  /** Returns whether a value has grown. */
  public boolean mergeEnvelope(Envelope envelope) {
    return mergeValues(envelope.getCheckpoint(), envelope.getFeatureLevel());
  }

  /** Returns whether a value has grown. {@code metadata} must have committed. */
  public boolean mergeMetadata(Metadata metadata) {
    return mergeValues(metadata.getCheckpoint(), metadata.getFeatureLevel());
  }

  public void mergeHeader(PartitionHeader header) {
    mergeValues(header.getCheckpoint(), header.getFeatureLevel());
  }

  private boolean mergeValues(long otherCheckpoint, int otherFeatureLevel) {
    if (otherCheckpoint <= checkpoint && otherFeatureLevel <= featureLevel) {
      return false;
    }
    checkpoint = Math.max(checkpoint, otherCheckpoint);
    featureLevel = Math.max(featureLevel, otherFeatureLevel);
    return true;
  }
}
