package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs an instance by one fixed rule, so that two instances can be compared. */
final class InstanceDriver {
  /** A mapping or condition with this expression fails until the driver resolves its incident. */
  static final String FAILING = "assert(true, isFixed = true)";

  private static final int MAX_STEP_COUNT = 100;

  final TestClient client;
  final long key;

  /** The element ids of the completed jobs. */
  final List<String> completedIds = new ArrayList<>();

  InstanceDriver(TestClient client, long key) {
    this.client = client;
    this.key = key;
  }

  InstanceView getView() {
    return client.queryInstance(key).getInstance();
  }

  /** Returns the final variables. Fails if the instance is terminated or does not end. */
  Map<String, String> runToEnd() {
    for (int count = 0; client.isRunning(key); count++) {
      assertThat(count).as("steps of %s", getView()).isLessThan(MAX_STEP_COUNT);
      runStep();
    }
    return client.awaitResult(key);
  }

  /** Resolves the first incident, or else ends the first wait. */
  void runStep() {
    InstanceView view = getView();
    if (view.getIncidentsCount() > 0) {
      client.setVariables(key, "{'isFixed':true}");
      client.resolveIncident(view.getIncidents(0).getIncidentKey());
    } else if (view.getActiveElementsList().stream().noneMatch(this::tryComplete)) {
      client.publishMessage("scan", "k", 0, "{'cost':1,'price':2}");
      client.broadcastSignal("alert", "{}");
      client.cluster.advanceTime(1_000);
    }
  }

  /** Completes a job or user task. Its result differs between the items of a loop. */
  boolean tryComplete(ElementView element) {
    long elementKey = element.getElementInstanceKey();
    String item = TestClient.parseVariables(element.getLocalVariables()).getOrDefault("item", "0");
    String result = "{'cost':1%1$s,'price':2%1$s}".formatted(item);
    if (element.getJobKey() != 0) {
      completedIds.add(element.getElementId());
      boolean hasResult = element.getElementId().startsWith("x") && isOwnJob(element);
      client.sendAndExpectOk(client.createCompleteRequest(elementKey, hasResult ? result : "{}"));
      return true;
    }
    if (!element.getElementType().equals("userTask")) {
      return false;
    }
    Request.Builder request = client.startRequestForKey(elementKey);
    request
        .getCompleteUserTaskBuilder()
        .setUserTaskKey(elementKey)
        .setVariables(TestClient.toJson(result));
    return client.sendRequest(request).getStatus() == Response.Status.OK;
  }

  static boolean isOwnJob(ElementView element) {
    return !element.getElementType().endsWith("istener");
  }
}
