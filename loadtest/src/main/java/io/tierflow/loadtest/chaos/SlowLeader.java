package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Slows the busiest leader down, too little for an election, until others lead its groups. */
final class SlowLeader implements Scenario {
  @Override
  public void injectFault(Fault fault) throws IOException, InterruptedException {
    List<Integer> nodeIds = fault.findBusiestLeader();
    fault.markStart("slow down node " + nodeIds);
    fault.getCluster().slowDownNode(nodeIds.getFirst());
    try {
      fault.awaitFailover(nodeIds);
    } finally {
      fault.markRejoin();
      fault.getCluster().resumeNode(nodeIds.getFirst());
    }
  }

  @Override
  public Duration getDefaultDowntime() {
    return Duration.ofSeconds(10);
  }
}
