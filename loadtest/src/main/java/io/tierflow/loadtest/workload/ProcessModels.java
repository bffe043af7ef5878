package io.tierflow.loadtest.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * The BPMN resources of a workload.
 *
 * @param prefix of process ids, job types and message names, which separates them from those of the
 *     cluster's applications
 * @param shard if not empty, a suffix for process ids and job types, which separates this run's
 *     jobs from those of concurrent runs
 */
public record ProcessModels(Workload workload, String prefix, String shard) {
  public static final String DEFAULT_PREFIX = "tierflow-";

  static final String DEPOT_PROCESS_ID = "depot";

  public ProcessModels(Workload workload, String shard) {
    this(workload, DEFAULT_PREFIX, shard);
  }

  /** Returns the process id or job type {@code name} within the shard. */
  public String qualifyName(String name) {
    return prefix + (shard.isEmpty() ? name : name + "-" + shard);
  }

  /** Shards share their message names, since correlation keys keep their runs apart. */
  public String qualifyMessageName(String name) {
    return prefix + name;
  }

  public DeployResourceRequest createDeployment() throws IOException {
    DeployResourceRequest.Builder deployment = DeployResourceRequest.newBuilder();
    for (String processId : workload.getProcessIds()) {
      String model =
          readModel(processId)
              .replaceAll(
                  "(process id|id=\"plane\" bpmnElement|taskDefinition type|calledElement processId)=\"([^\"]+)\"",
                  "$1=\"" + qualifyName("$2") + "\"")
              .replaceAll(
                  "(:message id=\"[^\"]+\" name=\")([^\"]+)", "$1" + qualifyMessageName("$2"));
      deployment.addResources(
          Resource.newBuilder()
              .setName(qualifyName(processId) + ".bpmn")
              .setContent(ByteString.copyFromUtf8(model)));
    }
    return deployment.build();
  }

  private static String readModel(String processId) throws IOException {
    String path = "/io/tierflow/loadtest/" + processId + ".bpmn";
    try (InputStream model = ProcessModels.class.getResourceAsStream(path)) {
      return new String(Objects.requireNonNull(model, path).readAllBytes(), UTF_8);
    }
  }
}
