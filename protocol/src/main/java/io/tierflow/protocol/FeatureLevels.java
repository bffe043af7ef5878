package io.tierflow.protocol;

import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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

  private static final int MAX_LEVEL = 5;

  public static final VersionRange SUPPORTED =
      VersionRange.newBuilder().setMin(MIN_LEVEL).setMax(MAX_LEVEL).build();

  private FeatureLevels() {}

  /**
   * Returns why a cluster of {@code members} cannot rise to {@code level}. A member that is down
   * may have another release by now than it last reported.
   */
  public static List<String> findObstacles(Collection<Member> members, int level) {
    List<String> obstacles = new ArrayList<>();
    for (Member member : members) {
      int maxLevel = member.getFeatureLevels().getMax();
      if (member.getState() == Member.State.DOWN) {
        obstacles.add(
            "node %d is down; start or remove it before level %d"
                .formatted(member.getNodeId(), level));
      } else if (maxLevel < level) {
        obstacles.add(
            "node %d has reported feature levels up to %d; upgrade or remove it before level %d"
                .formatted(member.getNodeId(), maxLevel, level));
      }
    }
    return obstacles;
  }

  /** Throws unless {@code level} of {@code subject} is at most {@code supported}'s maximum. */
  public static void checkReadable(String subject, int level, VersionRange supported) {
    if (level > supported.getMax()) {
      throw new UnknownFormatException(
          "%s at feature level %d; its highest level is %d"
              .formatted(subject, level, supported.getMax()));
    }
  }
}
