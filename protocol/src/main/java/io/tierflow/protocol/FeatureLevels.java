package io.tierflow.protocol;

import io.tierflow.protocol.schema.VersionRange;

/**
 * A cluster's feature level names the newest stored formats that its nodes may write. It only
 * grows, and only to a level that every member supports, so no node receives what it cannot read.
 */
public final class FeatureLevels {
  /**
   * The levels at which this build can run. It reads all earlier formats, but cannot write them, so
   * it raises a cluster of a lower level. No build of such a level can connect to it.
   */
  public static final VersionRange SUPPORTED =
      VersionRange.newBuilder().setMin(3).setMax(3).build();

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
