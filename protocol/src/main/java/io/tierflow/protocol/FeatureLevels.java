package io.tierflow.protocol;

import io.tierflow.protocol.schema.VersionRange;

/**
 * A cluster's feature level names the newest formats, messages and model features that its nodes
 * may use. It only grows, and only to a level that every member supports, so no node receives what
 * it cannot read. Wire versions, directory versions and record versions are feature levels.
 */
public final class FeatureLevels {
  /**
   * The lowest level at which this build can run. It reads all earlier formats, but cannot write
   * them, so it raises a cluster of a lower level. No build of such a level can connect to it.
   */
  private static final int MIN_LEVEL = 4;

  private static final int MAX_LEVEL = 4;

  public static final VersionRange SUPPORTED =
      VersionRange.newBuilder().setMin(MIN_LEVEL).setMax(MAX_LEVEL).build();

  private FeatureLevels() {}

  /** Throws unless {@code level} of {@code subject} is at most {@code supported}'s maximum. */
  public static void checkReadable(String subject, int level, VersionRange supported) {
    if (level > supported.getMax()) {
      throw new UnknownFormatException(
          "%s at feature level %d; its highest level is %d"
              .formatted(subject, level, supported.getMax()));
    }
  }
}
