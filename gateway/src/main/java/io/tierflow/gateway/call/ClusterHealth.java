package io.tierflow.gateway.call;

/** What this node observes of the others, as opposed to what the control group has recorded. */
public interface ClusterHealth {
  /** For a gateway whose node observes nothing. */
  ClusterHealth ALWAYS_HEALTHY =
      new ClusterHealth() {
        @Override
        public boolean hasAnyEngine() {
          return true;
        }

        @Override
        public boolean hasEngine(int partitionId) {
          return true;
        }

        @Override
        public boolean isNodeReachable(int nodeId) {
          return true;
        }
      };

  /** Returns whether this node reaches any serving partition. Thread-safe. */
  boolean hasAnyEngine();

  boolean hasEngine(int partitionId);

  boolean isNodeReachable(int nodeId);
}
