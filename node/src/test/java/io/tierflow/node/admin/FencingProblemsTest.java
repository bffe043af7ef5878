package io.tierflow.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.schema.ClusterView;
import org.junit.jupiter.api.Test;

class FencingProblemsTest {
  @Test
  void statusNamesTheNodesWithoutALeaseAndTheFence() {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.addNodesBuilder().setNodeId(1);
    view.addNodesBuilder().setNodeId(2).setLacksLease(true);
    assertThat(renderProblems(view)).contains("Nodes [2] have no lease");

    view.getMetadataBuilder().getBackupsBuilder().setSuccessorClusterId(10);
    assertThat(renderProblems(view)).contains("000000000000000a has fenced");
  }

  private static String renderProblems(ClusterView.Builder view) {
    return StatusDocument.renderJson(view.build()).path("problems").toString();
  }
}
