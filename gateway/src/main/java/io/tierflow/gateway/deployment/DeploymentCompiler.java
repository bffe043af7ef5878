package io.tierflow.gateway.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.CachedResource;
import io.tierflow.bpmn.CompiledDecisions;
import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.FormSchema;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.decision.Decision;
import io.tierflow.bpmn.decision.DecisionGraph;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.model.Binding;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.CalledDefinition;
import io.tierflow.bpmn.model.DecisionTask;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FormLink;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.model.StartTrigger;
import io.tierflow.gateway.deployment.DeploymentReport.ResourceReport;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds one deployment, and finds every reason to refuse it that does not depend on a cluster,
 * such as that a partition could not install it in bounded steps. The control tier checks the
 * limits on all deployments together.
 */
public final class DeploymentCompiler {
  private static final int MAX_START_NAMES = 4_000;
  private static final int MAX_OTHER_DEFINITIONS = 2_000;
  private static final int MAX_QUOTED_ID_LENGTH = 200;

  private record DefinitionName(Kind kind, String id) {}

  /** A reference with the binding type {@code deployment}. {@code id} is null for FEEL. */
  private record BoundReference(Kind kind, @Nullable String id, int resourceIndex) {}

  private final ProcessCache processCache;
  private final int featureLevel;
  private final Deployment.Builder deployment = Deployment.newBuilder();
  private final List<ResourceReport> reports = new ArrayList<>();
  private final Map<DefinitionName, String> resourceNamesByDefinition = new HashMap<>();
  private final Set<BoundReference> boundReferences = new LinkedHashSet<>();
  private final Set<String> exceededUnits = new HashSet<>();
  private long compiledBytes;
  private int processCount;
  private int otherDefinitionCount;
  private int startNameCount;

  DeploymentCompiler(ProcessCache processCache, int featureLevel) {
    this.featureLevel = featureLevel;
    this.processCache = processCache;
  }

  /** Checks {@code resources} as one deployment, without a cluster. Blocks. */
  public static DeploymentReport checkResources(List<GatewayOuterClass.Resource> resources) {
    DeploymentCompiler compiler =
        new DeploymentCompiler(new ProcessCache(), FeatureLevels.SUPPORTED.getMax());
    long contentBytes = 0;
    for (GatewayOuterClass.Resource resource : resources) {
      compiler.addResource(resource);
      contentBytes += resource.getContent().size();
      compiler.checkLimit(contentBytes, Limits.MAX_PAYLOAD_BYTES, "bytes");
      compiler.checkLimit(compiler.reports.size(), Deployer.MAX_RESOURCES, "resources");
    }
    return compiler.finishReport();
  }

  /** The result is incomplete if the report has a problem. */
  Deployment getDeployment() {
    return deployment.setBindsResources(!boundReferences.isEmpty()).build();
  }

  /** Call once, after the last resource. */
  DeploymentReport finishReport() {
    boundReferences.forEach(this::checkReference);
    return new DeploymentReport(reports);
  }

  /** Release 0.3.0 accepted user tasks without their forms, so a missing form is no problem. */
  private void checkReference(BoundReference reference) {
    String id = reference.id();
    if (id == null
        || resourceNamesByDefinition.containsKey(new DefinitionName(reference.kind(), id))) {
      return;
    }
    String text =
        "%s '%s' has the binding type 'deployment' and is not part of this one"
            .formatted(
                Deployments.describeKind(reference.kind()),
                UnicodeText.truncateText(id, MAX_QUOTED_ID_LENGTH));
    ResourceReport report = reports.get(reference.resourceIndex());
    if (reference.kind() == Kind.FORM) {
      report.warnings().add(text + ", so it cannot be fetched");
    } else {
      report.problems().add(text);
    }
  }

  void addResource(GatewayOuterClass.Resource source) {
    ResourceReport report =
        new ResourceReport(source.getName(), new ArrayList<>(), new ArrayList<>());
    reports.add(report);
    Resource.Builder resource =
        deployment
            .addResourcesBuilder()
            .setName(source.getName())
            .setContent(source.getContent())
            .setContentDigest(Deployments.computeDigest(source.getContent()));
    byte[] content = source.getContent().toByteArray();
    try {
      switch (ResourceType.findByName(source.getName())) {
        case FORM -> addForm(resource, content);
        case DMN -> addDecisions(resource, content);
        case BPMN -> addProcesses(resource, content);
        case null -> addProcesses(resource, content);
      }
    } catch (InvalidModelException e) {
      report.problems().addAll(e.getProblems());
    }
    Deployments.getDefinitions(resource).forEach(this::checkDefinition);
    processCount += resource.getProcessesCount();
    otherDefinitionCount += resource.getDefinitionsCount();
    startNameCount += resource.getStartNamesCount();
    checkLimit(compiledBytes, BpmnCompiler.MAX_COMPILED_BYTES, "bytes once compiled");
    checkLimit(processCount, Limits.MAX_DEPLOYED_PROCESSES, "processes");
    checkLimit(otherDefinitionCount, MAX_OTHER_DEFINITIONS, "forms, decisions and decision graphs");
    checkLimit(startNameCount, MAX_START_NAMES, "message and signal start events");
  }

  private void addForm(Resource.Builder resource, byte[] content) throws InvalidModelException {
    FormSchema form = FormSchema.parseResource(resource.getName(), content);
    resource
        .addDefinitionsBuilder()
        .setKind(Kind.FORM)
        .setId(form.id())
        .setVersionTag(form.versionTag());
  }

  private void addDecisions(Resource.Builder resource, byte[] content)
      throws InvalidModelException {
    CompiledDecisions compiled = processCache.getOrCompileDecisions(resource.getName(), content);
    addCompiled(compiled);
    DecisionGraph graph = compiled.getGraph();
    resource
        .addDefinitionsBuilder()
        .setKind(Kind.DECISION_REQUIREMENTS)
        .setId(graph.id())
        .setName(graph.name());
    for (Decision decision : graph.decisionsById().values()) {
      resource
          .addDefinitionsBuilder()
          .setKind(Kind.DECISION)
          .setId(decision.getId())
          .setName(decision.getName())
          .setVersionTag(decision.getVersionTag());
    }
  }

  private void addProcesses(Resource.Builder resource, byte[] content)
      throws InvalidModelException {
    CompiledResource compiled = processCache.getOrCompile(resource.getName(), content);
    addCompiled(compiled);
    List<ExecutableProcess> processes = compiled.getProcesses();
    resource.setIndexTables(ByteString.copyFrom(BpmnCompiler.encodeIndexTables(processes)));
    for (ExecutableProcess process : processes) {
      addStartNames(resource, process);
      resource.addProcessesBuilder().setProcessId(process.getId());
      addBoundReferences(process);
    }
    if (processes.stream().anyMatch(process -> !process.getVersionTag().isEmpty())) {
      processes.forEach(process -> resource.addProcessVersionTags(process.getVersionTag()));
    }
  }

  private void addBoundReferences(ExecutableProcess process) {
    for (FormLink form : process.getFormsByElementId().values()) {
      addReference(Kind.FORM, form.hasComputedId() ? null : form.formId(), form.binding().type());
    }
    for (BpmnElement element : process.getElements()) {
      if (element instanceof CallActivity activity) {
        addReference(Kind.PROCESS, activity.getCalledProcess());
      } else if (element instanceof DecisionTask task) {
        addReference(Kind.DECISION, task.getCalledDecision());
      }
    }
  }

  private void addReference(Kind kind, CalledDefinition called) {
    addReference(kind, called.id().getConstantString(), called.bindingType());
  }

  private void addReference(Kind kind, @Nullable String id, Binding.Type bindingType) {
    if (bindingType == Binding.Type.DEPLOYMENT) {
      boundReferences.add(new BoundReference(kind, id, reports.size() - 1));
    }
  }

  private void addCompiled(CachedResource compiled) {
    compiledBytes += compiled.getSizeBytes();
    reports.getLast().warnings().addAll(compiled.getWarnings());
    compiled
        .getLevelByFeature()
        .forEach((feature, level) -> {
          if (level > featureLevel) {
            reports
                .getLast()
                .problems()
                .add(
                    "%s needs feature level %d, and the cluster has level %d until 'tierflow upgrade finalize'"
                        .formatted(feature, level, featureLevel));
          }
        });
  }

  private void addStartNames(Resource.Builder resource, ExecutableProcess process) {
    for (StartEvent event : process.getStartEvents()) {
      try {
        StartTrigger trigger = StartTrigger.evaluateTrigger(event, 0);
        if (trigger != null) {
          resource
              .addStartNamesBuilder()
              .setProcessIndex(resource.getProcessesCount())
              .setHash(computeHash(trigger));
        }
      } catch (EvaluationException e) {
        addProblem(event + ": " + e.getMessage());
      }
    }
  }

  private void checkDefinition(ResourceDefinition definition) {
    String description =
        "%s '%s'"
            .formatted(
                Deployments.describeKind(definition.getKind()),
                UnicodeText.truncateText(definition.getId(), MAX_QUOTED_ID_LENGTH));
    for (String text :
        List.of(definition.getId(), definition.getName(), definition.getVersionTag())) {
      if (UnicodeText.exceedsUtf8Length(text, Limits.MAX_NAME_BYTES)) {
        addProblem(
            "%s: its id, name or version tag is longer than %d bytes"
                .formatted(description, Limits.MAX_NAME_BYTES));
        break;
      }
    }
    String otherName =
        resourceNamesByDefinition.putIfAbsent(
            new DefinitionName(definition.getKind(), definition.getId()), reports.getLast().name());
    if (otherName != null) {
      addProblem("the deployment defines %s twice, also in '%s'".formatted(description, otherName));
    }
  }

  /** Reports each limit once, for the resource that exceeds it. */
  private void checkLimit(long total, long limit, String unit) {
    if (total > limit && exceededUnits.add(unit)) {
      addProblem("with it the deployment has %d %s; the limit is %d".formatted(total, unit, limit));
    }
  }

  private void addProblem(String problem) {
    reports.getLast().problems().add(problem);
  }

  private static long computeHash(StartTrigger trigger) {
    return Hashing.sha256()
        .newHasher()
        .putBoolean(trigger.isSignal())
        .putString(trigger.name(), UTF_8)
        .hash()
        .asLong();
  }
}
