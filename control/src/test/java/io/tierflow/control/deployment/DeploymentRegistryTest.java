package io.tierflow.control.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.BindingUpdate;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeploymentRegistryTest {
  private final List<Deployment> storedSummaries = new ArrayList<>();
  private DeploymentRegistry registry = new DeploymentRegistry(List.of());

  @Test
  void onlyTheLatestVersionIsADuplicate() throws RefusalException {
    Deployment original = deployResources(createResource("a", "first"));

    assertThat(deployResources(createResource("a", "first"))).isEqualTo(original);
    assertThat(deployProcess("a", "second").getVersion()).isEqualTo(2);
    assertThat(deployProcess("a", "first").getVersion()).isEqualTo(3);
    assertThat(original.getResources(0).getContent()).isEmpty();
  }

  @Test
  void oneChangedResourceGivesAllANewVersion() throws RefusalException {
    deployProcess("a", "first");
    deployProcess("b", "first");

    assertThat(getVersions(createResource("a", "first"), createResource("b", "first")))
        .containsExactly(1, 1);
    restartLeader();
    Deployment result =
        deployResources(createResource("a", "first"), createResource("b", "second"));
    assertThat(result.getResourcesList())
        .allMatch(resource -> resource.getProcesses(0).getVersion() == 2);
    assertThat(result.getDeploymentKey()).isEqualTo(5);
  }

  @Test
  void anUnchangedResourceKeepsItsVersionOnRequest() throws RefusalException {
    ProcessDefinition unchanged = deployProcess("a", "first");
    deployProcess("b", "first");

    Deployment result =
        registry.addDeployment(
            Deployment.newBuilder()
                .addResources(createResource("a", "first"))
                .addResources(createResource("b", "second"))
                .setKeepsUnchangedVersions(true)
                .build());

    assertThat(result.getResources(0).getProcesses(0)).isEqualTo(unchanged);
    assertThat(result.getResources(1).getProcesses(0).getVersion()).isEqualTo(2);
    assertThat(result.getSequence()).isEqualTo(3);
    assertThat(getVersions(createResource("a", "first"), createResource("b", "second")))
        .containsExactly(1, 2);
  }

  @Test
  void refusesAnEmptyDeploymentAndARepeatedProcessId() {
    assertThatThrownBy(this::deployResources).hasMessageContaining("no resource");
    assertThatThrownBy(
            () -> deployResources(createResource("a", "first"), createResource("a", "second")))
        .hasMessageContaining("more than once");
    assertThat(registry.getEntryCount()).isZero();
  }

  @Test
  void aDeletionRestoresThePreviousVersionAndFreesNoVersionOrKey() throws RefusalException {
    ProcessDefinition first = deployProcess("a", "first");
    ProcessDefinition second = deployProcess("a", "second");
    ProcessDefinition third = deployProcess("a", "third");

    assertThat(deleteDefinition(second).hasRestored()).isFalse();
    assertThat(deleteDefinition(third))
        .returns(first, DefinitionDeletion::getRestored)
        .returns(1L, DefinitionDeletion::getRestoredSequence);
    assertThat(registry.deleteDefinition(third.getDefinitionKey())).isFalse();
    assertThat(deployResources(createResource("a", "first")))
        .as("a duplicate waits for the deletion that made it the latest")
        .returns(5L, Deployment::getSequence)
        .returns(first, duplicate -> duplicate.getResources(0).getProcesses(0));
    assertThat(deleteDefinition(first).hasRestored()).isFalse();
    ProcessDefinition fourth = deployProcess("a", "first");
    assertThat(fourth.getVersion()).isEqualTo(4);
    assertThat(fourth.getDefinitionKey()).isGreaterThan(third.getDefinitionKey());
  }

  @Test
  void eachKindHasItsOwnVersionsAndADecisionMayMoveToAnotherGraph() throws RefusalException {
    deployProcess("a", "first");
    Resource first = deployResources(createGraph("a", "a", "b")).getResources(0);
    Resource second = deployResources(createGraph("other", "b")).getResources(0);
    restartLeader();

    assertThat(first.getDefinitionsList()).map(ResourceDefinition::getVersion).containsOnly(1);
    assertThat(second.getDefinitionsList())
        .map(ResourceDefinition::getVersion)
        .containsExactly(1, 2);
    assertThat(registry.deleteDefinition(second.getDefinitions(1).getKey())).isFalse();
    assertThat(registry.deleteDefinition(second.getDefinitions(0).getKey())).isTrue();
    restartLeader();
    assertThat(registry.getDeletedResources().isEmpty()).isFalse();
    assertThat(deployResources(createGraph("a", "a", "b")).getResources(0)).isEqualTo(first);
    deployResources(createGraph("other", "b"));
    assertThat(deployResources(createGraph("a", "a", "b")).getResources(0).getDefinitionsList())
        .as("an unchanged file, one of whose decisions is not the latest")
        .map(ResourceDefinition::getVersion)
        .containsExactly(2, 2, 4);
  }

  @Test
  void aBindingResolvesAsOfASequence() throws RefusalException {
    deployResources(createResource("called", "first").addProcessVersionTags("v1"));
    long callerKey =
        deployResources(
                createResource("caller", "first"),
                createResource("called", "second").addProcessVersionTags("v1"))
            .getResources(0)
            .getProcesses(0)
            .getDefinitionKey();
    deployProcess("called", "third");
    assertThat(registry.deleteDefinition(callerKey + 1)).isTrue();
    restartLeader();
    DefinitionCatalog catalog = new DefinitionCatalog();
    catalog.addEntries(storedSummaries);
    BindingSelector latest = BindingSelector.newBuilder().setId("called").build();
    BindingSelector tagged = latest.toBuilder().setVersionTag("v1").build();
    BindingSelector bound = latest.toBuilder().setDeploymentSequence(2).build();

    assertThat(List.of(1, 2, 3, 4))
        .map(sequence -> catalog.findSelected(latest, sequence).getVersion())
        .containsExactly(1, 2, 3, 3);
    assertThat(List.of(1, 2, 3, 4))
        .map(sequence -> catalog.findSelected(tagged, sequence).getVersion())
        .containsExactly(1, 2, 2, 1);
    assertThat(catalog.findSelected(bound, 3).getVersion()).isEqualTo(2);
    assertThat(catalog.findSelected(bound, 4)).isNull();
  }

  @Test
  void theBindingUpdatesAgreeWithTheCatalog() throws RefusalException {
    Random random = new Random(1);
    DefinitionCatalog catalog = new DefinitionCatalog();
    Map<BindingSelector, Long> keysBySelector = new HashMap<>();
    int restoredCount = 0;
    for (int step = 0; step < 600; step++) {
      if (!registry.deleteDefinition(1 + random.nextInt(4 * step + 1))) {
        registry.addDeployment(createRandomDeployment(random));
      }
      Deployment entry = registry.takeUnstoredEntries().getFirst();
      catalog.addEntry(entry);
      List<BindingUpdate> updates = new ArrayList<>(entry.getBindingUpdatesList());
      restoredCount += (int) updates.stream().filter(BindingUpdate::hasTarget).count();
      entry.getResourcesList().forEach(each -> updates.addAll(Bindings.bindResource(entry, each)));
      updates.forEach(update ->
          keysBySelector.put(update.getSelector(), update.getTarget().getDefinitionKey()));

      keysBySelector.forEach((selector, key) ->
          assertThat(catalog.findSelected(selector, entry.getSequence()))
              .isSameAs(catalog.findByKey(key)));
    }
    assertThat(restoredCount).isGreaterThan(100);
  }

  private static Deployment createRandomDeployment(Random random) {
    List<String> tags = List.of("", "a", "b");
    Resource.Builder graph = createGraph("graph", "first", "other" + random.nextInt(20));
    graph.getDefinitionsBuilder(1).setVersionTag(tags.get(random.nextInt(3)));
    Resource.Builder processes =
        createResource("first", "")
            .addProcesses(ProcessDefinition.newBuilder().setProcessId("p" + random.nextInt(20)))
            .addProcessVersionTags(tags.get(random.nextInt(3)))
            .addProcessVersionTags(tags.get(random.nextInt(3)));
    return Deployment.newBuilder()
        .setBindsResources(random.nextInt(4) == 0)
        .addResources(graph)
        .addResources(processes)
        .build();
  }

  @Test
  void aDeletionFreesTheContentLimit() throws RefusalException {
    ByteString content = ByteString.copyFrom(new byte[4 << 20]);
    Deployment last = Deployment.getDefaultInstance();
    for (int index = 0; index < 256; index++) {
      last =
          deployResources(
              createResource("a", "")
                  .setContent(content)
                  .setContentDigest(ByteString.copyFromUtf8("digest" + index)));
    }

    assertThatThrownBy(() -> deployProcess("b", "x")).hasMessageContaining("(1 GiB)");
    deleteDefinition(last.getResources(0).getProcesses(0));
    assertThat(deployProcess("b", "x").getVersion()).isEqualTo(1);
  }

  @Test
  void limitsTheSummariesOnTheHeap() {
    String processId = "p".repeat(1_000);

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 30_000; index++) {
                deployProcess(processId, "content" + index);
              }
            })
        .hasMessageContaining("the limit is " + DeploymentQuota.MAX_SUMMARY_BYTES);
  }

  @Test
  @ExpectedFailure(message = "all versions ever deployed")
  void deletedVersionsCountAgainstNoLimitOnIds() throws RefusalException {
    String processId = "p".repeat(1_000);
    for (int index = 0; index < 30_000; index++) {
      ProcessDefinition definition = deployProcess(processId, "content" + index);
      assertThat(registry.deleteDefinition(definition.getDefinitionKey())).isTrue();
    }
  }

  @Test
  void limitsTheProcessesThatOneNameStarts() throws RefusalException {
    Resource.StartName name = Resource.StartName.newBuilder().setHash(7).build();
    Deployment last = Deployment.getDefaultInstance();
    for (int index = 0; index < DeploymentQuota.MAX_PROCESSES_PER_START_NAME; index++) {
      last = deployResources(createResource("p" + index, "first").addStartNames(name));
    }
    Resource.Builder surplus = createResource("surplus", "first").addStartNames(name);

    assertThatThrownBy(() -> deployResources(surplus)).hasMessageContaining("limit of 1000");
    assertThat(getVersions(createResource("p0", "second").addStartNames(name))).containsExactly(2);
    deleteDefinition(last.getResources(0).getProcesses(0));
    assertThat(getVersions(surplus)).containsExactly(1);
  }

  /** Release 0.1.0 stored a resource's start names only in its content. */
  @Test
  @ExpectedFailure(message = "the refusal of one process too many")
  void countsTheStartNamesOfAnEarlierRelease() throws RefusalException {
    String model =
        """
        <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='test'>
          <message id='order' name='order'/>
          <process id='old' isExecutable='true'>
            <startEvent id='start'><messageEventDefinition messageRef='order'/></startEvent>
          </process>
        </definitions>
        """;
    deployProcess("old", model);
    restartLeader();
    // A gateway's hash of the message name "order".
    Resource.StartName name = Resource.StartName.newBuilder().setHash(0xe9dbc1c00057b5ebL).build();
    for (int index = 1; index < DeploymentQuota.MAX_PROCESSES_PER_START_NAME; index++) {
      deployResources(createResource("p" + index, "first").addStartNames(name));
    }
    Resource.Builder surplus = createResource("surplus", "first").addStartNames(name);

    assertThat(catchThrowable(() -> deployResources(surplus)))
        .as("the refusal of one process too many")
        .hasMessageContaining("limit of 1000");
  }

  @Test
  void limitsTheStartEventsOfAllProcesses() throws RefusalException {
    Resource.Builder first = createResource("a".repeat(1_000), "content");
    Resource.Builder second = createResource("b".repeat(1_000), "content");
    for (int hash = 0; hash < 3_000; hash++) {
      first.addStartNamesBuilder().setHash(hash);
      second.addStartNamesBuilder().setHash(hash);
    }
    Deployment deployed = deployResources(first);

    assertThatThrownBy(() -> deployResources(second)).hasMessageContaining("the limit is 4194304");
    deleteDefinition(deployed.getResources(0).getProcesses(0));
    assertThat(getVersions(second)).containsExactly(1);
  }

  private DefinitionDeletion deleteDefinition(ProcessDefinition definition) {
    assertThat(registry.deleteDefinition(definition.getDefinitionKey())).isTrue();
    restartLeader();
    return storedSummaries.getLast().getDeletion();
  }

  private void restartLeader() {
    registry.takeUnstoredEntries().stream()
        .map(Deployments::createSummary)
        .forEach(storedSummaries::add);
    registry = new DeploymentRegistry(storedSummaries);
  }

  private List<Integer> getVersions(Resource.Builder... resources) throws RefusalException {
    return deployResources(resources).getResourcesList().stream()
        .map(resource -> resource.getProcesses(0).getVersion())
        .toList();
  }

  private ProcessDefinition deployProcess(String processId, String content)
      throws RefusalException {
    return deployResources(createResource(processId, content)).getResources(0).getProcesses(0);
  }

  private Deployment deployResources(Resource.Builder... resources) throws RefusalException {
    Deployment.Builder request = Deployment.newBuilder();
    List.of(resources).forEach(request::addResources);
    Deployment duplicate = registry.findDuplicate(request.build());
    return duplicate == null ? registry.addDeployment(request.build()) : duplicate;
  }

  private static Resource.Builder createGraph(String graphId, String... decisionIds) {
    Resource.Builder resource = Resource.newBuilder().setName(graphId + ".dmn");
    resource.addDefinitionsBuilder().setKind(Kind.DECISION_REQUIREMENTS).setId(graphId);
    for (String id : decisionIds) {
      resource.addDefinitionsBuilder().setKind(Kind.DECISION).setId(id);
    }
    return resource;
  }

  private static Resource.Builder createResource(String processId, String content) {
    return Resource.newBuilder()
        .setName(processId + ".bpmn")
        .setContent(ByteString.copyFromUtf8(content))
        .addProcesses(ProcessDefinition.newBuilder().setProcessId(processId));
  }
}
