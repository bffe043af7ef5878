package io.tierflow.integration.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.loadtest.chaos.ClusterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The base of the tests that kill the node with the most leaders, and use another as gateway. */
public abstract class LeaderKillTest extends ClusterTest {
  public int leaderId;

  @Override
  @BeforeEach
  void connectClient() {
    leaderId =
        readStatus().partitions().stream()
            .collect(Collectors.groupingBy(each -> each.recordedLeader(), Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey();
    gatewayId = (leaderId + 1) % 3;
    super.connectClient();
  }

  @AfterEach
  public void restoreCluster() throws IOException {
    if (!cluster.cluster.getNode(leaderId).isRunning()) {
      cluster.faults.startNode(leaderId);
    }
    waitUntil(() -> {
      ClusterStatus status = readStatus();
      assertThat(status.nodes()).allMatch(node -> node.state().equals("UP"));
      assertThat(status.problemCount() + status.operationCount()).isZero();
    });
  }

  public void killLeader() throws IOException, InterruptedException {
    assertThat(readStatus().partitions()).anyMatch(each -> each.recordedLeader() == leaderId);
    cluster.faults.killNodes(List.of(leaderId));
  }

  static ClusterStatus readStatus() {
    try {
      return cluster.faults.readStatus();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
