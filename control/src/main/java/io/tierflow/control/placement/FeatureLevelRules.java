package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.VersionRange;
import java.util.List;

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

  public static void raiseLevel(ClusterState state, int level) throws RefusalException {
    int currentLevel = state.getHeader().getFeatureLevel();
    if (level < currentLevel) {
      throw new RefusalException(
          "the feature level is %d and cannot be lowered to %d".formatted(currentLevel, level));
    }
    if (level == currentLevel) {
      return;
    }
    List<String> obstacles = FeatureLevels.findObstacles(state.getMembers(), level);
    if (!obstacles.isEmpty()) {
      throw new RefusalException(String.join("; ", obstacles));
    }
    state.editHeader().setFeatureLevel(level);
  }
}
