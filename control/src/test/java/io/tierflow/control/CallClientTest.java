package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import org.junit.jupiter.api.Test;

class CallClientTest {
  @Test
  void refusesACallThatNeverLeftTheNodeAsRetryable() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    TestNode node = cluster.createNode();
    node.start();
    ControlRequest request = TestCluster.createDeploy("a", ByteString.copyFromUtf8("content"));

    assertThat(cluster.waitForResponse(cluster.submitAsync(node, request)).getStatus())
        .isEqualTo(ControlResponse.Status.UNAVAILABLE);

    ControlRequest addition = TestCluster.createAddNode(node.id, TestCluster.getAddress(node.id));
    cluster.waitForResponse(cluster.submitAsync(cluster.nodes.getFirst(), addition));
    cluster.waitUntilSettled();
    assertThat(cluster.getMetadata().getDeploymentsList()).isEmpty();
  }
}
