package io.tierflow.audit.recorder;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * Deploys new versions of a decision, a form and a process, and creates instances of the last
 * through many nodes.
 */
record DeploymentDriver(Session session, Caller caller) {
  static final int CASE_ID = 0;
  private static final int CREATIONS_PER_VERSION = 32;
  private static final long PERIOD_MILLIS = 10_000;

  static Resource loadModel(String name, String runId, int revision) {
    try (InputStream input = Objects.requireNonNull(Recorder.class.getResourceAsStream(name))) {
      String model =
          new String(input.readAllBytes(), StandardCharsets.UTF_8)
              .replace("RUN_ID", runId)
              .replace("REVISION", String.valueOf(revision));
      return Resource.newBuilder().setName(name).setContent(ByteString.copyFromUtf8(model)).build();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void runCase() {
    for (int revision = 1; !session.isDraining; revision++) {
      long sentMicros = session.getMicros();
      if (deployRevision(revision).getOutcome() == Outcome.OK) {
        session.deploymentMicros = sentMicros;
        for (int index = 0; index < CREATIONS_PER_VERSION; index++) {
          session.startTask(this::createLatest);
        }
      }
      Session.sleepMillis(PERIOD_MILLIS);
    }
  }

  /** With an idempotency key, the late attempt of a revision cannot replace a later revision. */
  void deployResources() {
    for (int revision = 1; !session.isDraining; revision++) {
      var request =
          DeployResourceRequest.newBuilder()
              .addResources(loadModel("revision.dmn", session.runId, revision))
              .addResources(loadModel("revision.form", session.runId, revision))
              .build();
      Event deployment =
          caller.executeOperation(
              caller.createOperation(
                  Event.newBuilder()
                      .setKind(Kind.DEPLOY_RESOURCES)
                      .setCaseId(CASE_ID)
                      .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
                  (stub, _) -> stub.deployResource(request)));
      if (deployment.getOutcome() == Outcome.OK) {
        session.resourceRevision = revision;
      }
      Session.sleepMillis(PERIOD_MILLIS);
    }
  }

  private Event deployRevision(int revision) {
    var request =
        DeployResourceRequest.newBuilder()
            .addResources(loadModel("version.bpmn", session.runId, revision))
            .build();
    return caller.executeOperation(
        caller.createOperation(
            Event.newBuilder().setKind(Kind.DEPLOY).setCaseId(CASE_ID),
            (stub, attempt) ->
                attempt.setKey(
                    stub.deployResource(request).getDeployments(0).getProcess().getVersion())));
  }

  private void createLatest() {
    var request =
        CreateProcessInstanceRequest.newBuilder()
            .setBpmnProcessId("version-" + session.runId)
            .setVersion(-1)
            .build();
    caller.executeOperation(
        caller.createOperation(
            Event.newBuilder().setKind(Kind.CREATE_LATEST).setCaseId(CASE_ID),
            (stub, attempt) -> attempt.setKey(stub.createProcessInstance(request).getVersion())));
  }
}
