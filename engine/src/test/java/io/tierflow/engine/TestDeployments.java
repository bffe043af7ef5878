package io.tierflow.engine;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;

/** The role of the control tier, for a cluster that gets no other deployments. */
final class TestDeployments {
  private final MemoryCluster cluster;
  private final DefinitionCatalog catalog = new DefinitionCatalog();
  private long lastKey;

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
