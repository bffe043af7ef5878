package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Large calls and queries that wait for one partition's leader do not block another partition. */
class LargeCallIsolationTest {
  private static final int STOPPED_PARTITION = 1;
  private static final int HEALTHY_PARTITION = 2;

  private final CoreFixture fixture = new CoreFixture(1, 2);
  private final GatewayCore core = fixture.addGateway();

  @Test
  void largeCallPassesThoseWithoutALeader() {
    Request.Builder call = CoreFixture.createPublication(0, "m").toBuilder();
    call.getPublishMessageBuilder().setVariables(ByteString.copyFrom(new byte[3 << 20]));
    fixture.cluster.deposeLeader(STOPPED_PARTITION);
    List<Outcome> held = submitRequests(call, STOPPED_PARTITION, 10);
    fixture.runMillis(600);
    List<Outcome> excess = submitRequests(call, STOPPED_PARTITION, 30);

    assertHealthyPartitionAnswers(call);

    assertThat(excess).hasSizeGreaterThan(20).containsOnly(Outcome.OVERLOADED);
    assertRecovery(held);
  }

  @Test
  void largeCallThatMetAnElectionPassesThoseOfAStoppedPartition() {
    Request.Builder call = CoreFixture.createPublication(0, "m").toBuilder();
    call.getPublishMessageBuilder().setVariables(ByteString.copyFrom(new byte[3 << 20]));
    fixture.cluster.deposeLeader(STOPPED_PARTITION);
    List<Outcome> held = submitRequests(call, STOPPED_PARTITION, 10);
    fixture.runMillis(600);

    List<Outcome> outcomes = submitRequestsDuringElection(call);

    assertThat(outcomes).as("outcomes after the election").hasSize(3).containsOnly(Outcome.OK);
    assertRecovery(held);
  }

  @Test
  void largeCallThatMeetsAnElectionIsNotRefusedForThoseOfAStoppedPartition() {
    Request.Builder call = CoreFixture.createPublication(0, "m").toBuilder();
    call.getPublishMessageBuilder().setVariables(ByteString.copyFrom(new byte[3 << 20]));
    fixture.cluster.deposeLeader(STOPPED_PARTITION);
    submitRequests(call, STOPPED_PARTITION, 10);
    fixture.runMillis(600);
    submitRequests(call, STOPPED_PARTITION, 30);

    List<Outcome> outcomes = submitRequestsDuringElection(call);

    assertThat(outcomes).as("outcomes after the election").hasSize(3).containsOnly(Outcome.OK);
  }

  private List<Outcome> submitRequestsDuringElection(Request.Builder call) {
    fixture.cluster.deposeLeader(HEALTHY_PARTITION);
    submitRequests(CoreFixture.createPublication(0, "small").toBuilder(), HEALTHY_PARTITION, 1);
    fixture.runMillis(50);
    List<Outcome> outcomes = submitRequests(call, HEALTHY_PARTITION, 3);
    fixture.runMillis(50);
    core.onLeaderHint(fixture.cluster.electLeader(HEALTHY_PARTITION));
    fixture.runMillis(600);
    return outcomes;
  }

  @Test
  void largeQueryPassesThoseWhoseLeaderWasLostWhileTheyWaited() {
    Request.Builder query = Request.newBuilder();
    query.getGetInstanceBuilder().setInstanceKey(1);
    Response.Builder tooLarge =
        Response.newBuilder().setInstance(InstanceView.newBuilder().setExceedsMaxBytes(true));
    fixture.cluster.responder =
        request -> request.getGetInstance().getMaxBytes() == 0 ? null : tooLarge;
    List<Outcome> held = submitRequests(query, STOPPED_PARTITION, 10);
    fixture.runMillis(50);
    fixture.cluster.deposeLeader(STOPPED_PARTITION);
    fixture.cluster.responder =
        request -> request.getGetInstance().getMaxBytes() == 0 ? Response.newBuilder() : tooLarge;

    assertHealthyPartitionAnswers(query);

    assertRecovery(held);
  }

  private void assertHealthyPartitionAnswers(Request.Builder request) {
    assertThat(core.getAdmissionGates().tryAdmitSize(3 << 20)).isTrue();
    List<Outcome> outcomes = submitRequests(request, HEALTHY_PARTITION, 3);
    fixture.runMillis(600);
    assertThat(outcomes).hasSize(3).containsOnly(Outcome.OK);
  }

  private void assertRecovery(List<Outcome> held) {
    assertThat(held).isEmpty();
    core.onLeaderHint(fixture.cluster.electLeader(STOPPED_PARTITION));
    fixture.runMillis(2_000);
    assertThat(held).hasSize(10).containsOnly(Outcome.OK);
  }

  private List<Outcome> submitRequests(Request.Builder request, int partitionId, int count) {
    List<Outcome> outcomes = new ArrayList<>();
    request.setSlot(fixture.cluster.getFirstSlot(partitionId));
    for (int index = 0; index < count; index++) {
      core.submitRequest(request.build(), 10_000, null, result -> outcomes.add(result.outcome()));
    }
    return outcomes;
  }
}
