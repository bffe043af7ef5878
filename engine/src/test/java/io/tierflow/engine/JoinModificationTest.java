package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.selectId;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Modifications that put a token on a parallel join. */
class JoinModificationTest extends EngineFixture {
  private static final String LABEL_BRANCH =
      connectItems(
          START,
          createNode("parallelGateway", "fork"),
          createTask("label"),
          createNode("parallelGateway", "join"),
          createTask("ship"));

  private final RepairClient repair = new RepairClient(client);

  @ParameterizedTest
  @CsvSource({"inclusiveGateway", "parallelGateway"})
  void tokenAtAnEarlierJoinPreventsTheActivationOfAParallelJoin(String gatewayType) {
    long key =
        deployAndStart(
            "{}",
            LABEL_BRANCH
                + connectItems(
                    "fork",
                    createNode("parallelGateway", "split"),
                    createTask("weigh"),
                    createNode(gatewayType, "merge"),
                    "join")
                + connectItems("split", createTask("customs"), "merge"));
    client.completeJob("weigh", "{}");
    Modification.Builder move = createMove("label", "join").addTerminations(selectId("customs"));

    assertRefused(key, move, "would fire without");
    repair.modifyInstance(key, move.addTerminations(selectId("merge")));

    client.completeJob("ship", "{}");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void parallelJoinIsActivatedOnlyWithoutOtherTokensForIt() {
    long key =
        deployAndStart("{}", LABEL_BRANCH + connectItems("fork", createTask("customs"), "join"));
    Modification.Builder move = createMove("label", "join");
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", "{}");
    creation.getCreateInstanceBuilder().addAllStartElementIds(List.of("customs", "join"));

    assertThat(client.sendRequest(creation).getStatus()).isEqualTo(FAILED_PRECONDITION);
    assertRefused(key, move, "would fire without");
    assertRefused(
        key,
        createMove("customs", "join").mergeFrom(move.build()),
        "would fire once for each token");
    client.completeJob("customs", "{}");
    assertRefused(key, move, "would fire without");
    repair.modifyInstance(key, move.addTerminations(selectId("join")));

    client.completeJob("ship", "{}");
    assertThat(client.isRunning(key)).isFalse();
  }

  private void assertRefused(long key, Modification.Builder modification, String cause) {
    Request.Builder request = repair.createModifyRequest(key, modification);
    repair.assertRejected(key, request, FAILED_PRECONDITION, cause);
  }
}
