package io.tierflow.gateway.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.model.StartTrigger;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.util.HashSet;
import java.util.Set;

/**
 * Builds one deployment, and refuses it if a partition could not install it in bounded steps. The
 * control tier checks the limits on all deployments together.
 */
final class DeploymentCompiler {
  private static final int MAX_START_NAMES = 4_000;

  private final ProcessCache processCache;
  private final Deployment.Builder deployment = Deployment.newBuilder();
  private final Set<String> processIds = new HashSet<>();
  private long compiledBytes;
  private int startNameCount;

  DeploymentCompiler(ProcessCache processCache) {
    this.processCache = processCache;
  }

  Deployment getDeployment() {
    return deployment.build();
  }

  void addResource(GatewayOuterClass.Resource source) throws InvalidModelException {
    String name = source.getName();
    CompiledResource compiled = processCache.getOrCompile(name, source.getContent().toByteArray());
    Resource.Builder resource =
        deployment
            .addResourcesBuilder()
            .setName(name)
            .setContent(source.getContent())
            .setContentDigest(Deployments.computeDigest(source.getContent()))
            .setIndexTables(
                ByteString.copyFrom(BpmnCompiler.encodeIndexTables(compiled.getProcesses())));
    for (ExecutableProcess process : compiled.getProcesses()) {
      addProcess(resource, process);
    }
    compiledBytes += compiled.getSizeBytes();
    checkLimit(name, compiledBytes, BpmnCompiler.MAX_COMPILED_BYTES, "bytes once compiled");
    checkLimit(name, processIds.size(), Limits.MAX_DEPLOYED_PROCESSES, "processes");
    checkLimit(name, startNameCount, MAX_START_NAMES, "message and signal start events");
  }

  private void addProcess(Resource.Builder resource, ExecutableProcess process)
      throws InvalidModelException {
    if (UnicodeText.exceedsUtf8Length(process.getId(), Limits.MAX_NAME_BYTES)) {
      throw new InvalidModelException(
          resource.getName(), "a process id is longer than " + Limits.MAX_NAME_BYTES + " bytes");
    }
    if (!processIds.add(process.getId())) {
      throw new InvalidModelException(
          resource.getName(), "the deployment defines process '" + process.getId() + "' twice");
    }
    for (StartEvent event : process.getStartEvents()) {
      try {
        StartTrigger trigger = StartTrigger.evaluateTrigger(event, 0);
        if (trigger != null) {
          startNameCount++;
          resource
              .addStartNamesBuilder()
              .setProcessIndex(resource.getProcessesCount())
              .setHash(computeHash(trigger));
        }
      } catch (EvaluationException e) {
        throw new InvalidModelException(resource.getName(), event + ": " + e.getMessage());
      }
    }
    resource.addProcessesBuilder().setProcessId(process.getId());
  }

  private static long computeHash(StartTrigger trigger) {
    return Hashing.sha256()
        .newHasher()
        .putBoolean(trigger.isSignal())
        .putString(trigger.name(), UTF_8)
        .hash()
        .asLong();
  }

  private static void checkLimit(String resourceName, long total, long limit, String unit)
      throws InvalidModelException {
    if (total > limit) {
      throw new InvalidModelException(
          resourceName,
          "with it the deployment has %d %s; the limit is %d".formatted(total, unit, limit));
    }
  }
}
