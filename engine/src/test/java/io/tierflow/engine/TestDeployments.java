package io.tierflow.engine;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.decision.DecisionGraph;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The role of the control tier. The binding "deployment" needs a cluster without other ones. */
final class TestDeployments {
  private final MemoryCluster cluster;
  private final DefinitionCatalog catalog = new DefinitionCatalog();

  /** Above the keys that {@link TestClient} assigns. */
  private long lastKey = 1 << 20;

  TestDeployments(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the key of each resource. */
  List<Long> deployResources(Resource... resources) {
    installEntry(
        Deployment.newBuilder().setBindsResources(true).addAllResources(List.of(resources)));
    return List.of(resources).stream().map(Deployments::getResourceKey).toList();
  }

  /** Restores no latest version of a process. */
  void deleteDefinition(long key) {
    DeployedDefinition deleted = catalog.findByKey(key);
    Deployment.Builder entry =
        Deployment.newBuilder().addAllBindingUpdates(Bindings.unbindDefinition(catalog, deleted));
    if (deleted.getKind() == Kind.PROCESS) {
      entry.getDeletionBuilder().setDefinition(deleted.toProcessDefinition());
    } else {
      entry.setDeletedResourceKey(key);
    }
    installEntry(entry);
  }

  Resource createProcess(String id, String... parts) {
    String xml = Models.createProcess(id, parts);
    List<ExecutableProcess> processes = TestClient.compileResource(xml);
    Resource.Builder resource =
        Resource.newBuilder()
            .setName(id + ".bpmn")
            .setContent(ByteString.copyFromUtf8(xml))
            .setIndexTables(ByteString.copyFrom(BpmnCompiler.encodeIndexTables(processes)))
            .addProcessVersionTags(processes.getFirst().getVersionTag());
    resource
        .addProcessesBuilder()
        .setProcessId(id)
        .setVersion(catalog.getLastVersion(Kind.PROCESS, id) + 1)
        .setDefinitionKey(++lastKey);
    return resource.build();
  }

  /** The decision {@code id} returns the result of a required one, "base". */
  Resource createDecisions(String id, String versionTag, String baseExpression) {
    String xml =
        """
        <definitions xmlns='https://www.omg.org/spec/DMN/20191111/MODEL/' id='graph' name='graph' namespace='test'>
          <decision id='base' name='Base'><literalExpression><text>%s</text></literalExpression></decision>
          <decision id='%s' name='Result'>
            <informationRequirement><requiredDecision href='#base'/></informationRequirement>
            <literalExpression><text>base</text></literalExpression>
          </decision>
        </definitions>
        """
            .formatted(baseExpression, id);
    Resource.Builder resource =
        Resource.newBuilder().setName(id + ".dmn").setContent(ByteString.copyFromUtf8(xml));
    addDefinition(resource, Kind.DECISION_REQUIREMENTS, "graph", "");
    addDefinition(resource, Kind.DECISION, "base", "");
    return addDefinition(resource, Kind.DECISION, id, versionTag);
  }

  Resource readDecisions(Path file) throws IOException, InvalidModelException {
    byte[] content = Files.readAllBytes(file);
    DecisionGraph graph = new ProcessCache().getOrCompileDecisions("a.dmn", content).getGraph();
    Resource.Builder resource =
        Resource.newBuilder().setName("a.dmn").setContent(ByteString.copyFrom(content));
    addDefinition(resource, Kind.DECISION_REQUIREMENTS, graph.id(), "");
    graph.decisionsById().keySet().forEach(id -> addDefinition(resource, Kind.DECISION, id, ""));
    return resource.build();
  }

  Resource createForm(String id, String versionTag) {
    return addDefinition(Resource.newBuilder().setName(id + ".form"), Kind.FORM, id, versionTag);
  }

  private Resource addDefinition(Resource.Builder resource, Kind kind, String id, String tag) {
    resource
        .addDefinitionsBuilder()
        .setKind(kind)
        .setId(id)
        .setVersionTag(tag)
        .setVersion(catalog.getLastVersion(kind, id) + 1)
        .setKey(++lastKey);
    return resource.build();
  }

  private void installEntry(Deployment.Builder entry) {
    catalog.addEntry(entry.setSequence(catalog.getEntryCount() + 1L).build());
    cluster.installDeployment(entry.build());
  }
}
