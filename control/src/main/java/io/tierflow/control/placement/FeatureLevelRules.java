package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.VersionRange;

/** Changes the cluster's feature level, which never decreases. */
public final class FeatureLevelRules {
  private FeatureLevelRules() {}

  /** A new cluster has no older data or build to return to. */
  static void setInitialLevel(ClusterState state) {
    state
        .editHeader()
        .setFeatureLevel(
            state.getMembers().stream()
                .mapToInt(member -> member.getFeatureLevels().getMax())
                .min()
                .orElseThrow());
  }

  /** Records an upgrade by a full stop, after which the nodes already write {@code min}. */
  public static void raiseToMinimum(ClusterState state, VersionRange leaderLevels) {
    if (state.getHeader().getFeatureLevel() < leaderLevels.getMin()) {
      state.editHeader().setFeatureLevel(leaderLevels.getMin());
    }
  }

  /** A member that is down counts with the levels that it last reported. */
  public static void raiseLevel(ClusterState state, int level) throws RefusalException {
    int currentLevel = state.getHeader().getFeatureLevel();
    if (level < currentLevel) {
      throw new RefusalException(
          "the feature level is %d and cannot be lowered to %d".formatted(currentLevel, level));
    }
    if (level == currentLevel) {
      return;
    }
    for (Member member : state.getMembers()) {
      int maxLevel = member.getFeatureLevels().getMax();
      if (maxLevel < level) {
        throw new RefusalException(
            "node %d has reported feature levels up to %d; upgrade or remove it before level %d"
                .formatted(member.getNodeId(), maxLevel, level));
      }
    }
    state.editHeader().setFeatureLevel(level);
  }
}
