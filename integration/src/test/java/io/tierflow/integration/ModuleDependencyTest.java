package io.tierflow.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the module table of docs/architecture.md. */
class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          // That option knows only directories of test classes.
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.tierflow");

  @ParameterizedTest
  @CsvSource({
    "protocol, ''",
    "runtime, protocol",
    "raft, protocol runtime",
    "storage, protocol runtime raft",
    "transport, protocol runtime",
    "bpmn, ''",
    "engine, protocol runtime bpmn",
    "archive, protocol runtime",
    "control, protocol runtime raft archive",
    "partition, protocol runtime raft engine archive",
    "gateway, protocol runtime bpmn",
    "history, protocol",
    "export, protocol history",
    "loadtest, ''",
    "node, protocol runtime raft storage transport bpmn engine control partition gateway archive history",
    "cli, protocol gateway node loadtest archive history export"
  })
  void dependsOnlyOnAllowedModules(String module, String allowedModules) {
    createDependencyRule(module, allowedModules).check(CLASSES);
  }

  @Test
  void detectsAForbiddenDependency() {
    assertThatThrownBy(
            () -> createDependencyRule("partition", "protocol runtime engine").check(CLASSES))
        .hasMessageContaining("LeaderSession");
  }

  /** A module's root package counts as one more first-level package. */
  @Test
  void hasNoCycleBetweenFirstLevelPackages() {
    slices().assignedFrom(new FirstLevelPackages()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void hasNoLargeClassCycleInTheEngine() {
    MutableGraph<String> graph = GraphBuilder.directed().allowsSelfLoops(true).build();
    for (JavaClass source : CLASSES.that(JavaClass.Predicates.resideInAPackage("..engine.."))) {
      for (Dependency dependency : source.getDirectDependenciesFromSelf()) {
        graph.putEdge(getTopLevelName(source), getTopLevelName(dependency.getTargetClass()));
      }
    }
    for (String name : graph.nodes()) {
      assertThat(
              Sets.intersection(
                  Graphs.reachableNodes(graph, name),
                  Graphs.reachableNodes(Graphs.transpose(graph), name)))
          .hasSizeLessThanOrEqualTo(15);
    }
  }

  @Test
  void keepsStateMachinesDeterministic() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.tierflow.raft..",
            "io.tierflow.engine..",
            "io.tierflow.control..",
            "io.tierflow.partition..",
            "io.tierflow.gateway.call..",
            "io.tierflow.gateway.core..",
            "io.tierflow.gateway.jobs..",
            "io.tierflow.gateway.placement..",
            "io.tierflow.gateway.query..",
            "io.tierflow.gateway.routing..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|.*\\.(ThreadLocalRandom|SecureRandom|Executors)|java\\.nio\\.file\\..*|io\\.(netty|grpc)\\..*")
        .check(CLASSES);
  }

  private static String getTopLevelName(JavaClass javaClass) {
    return javaClass.getName().replaceFirst("\\$.*", "");
  }

  private static ArchRule createDependencyRule(String module, String allowedModules) {
    String[] allowedPackages =
        Arrays.stream((module + " " + allowedModules).strip().split(" "))
            .map(name -> "io.tierflow." + name + "..")
            .toArray(String[]::new);
    return noClasses()
        .that()
        .resideInAPackage("io.tierflow." + module + "..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.tierflow..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowedPackages)));
  }

  private static final class FirstLevelPackages implements SliceAssignment {
    /** The segments of {@code io.tierflow.MODULE.PACKAGE}. */
    private static final int SEGMENT_COUNT = 4;

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
      return SliceIdentifier.of(
          Arrays.stream(javaClass.getPackageName().split("\\.")).limit(SEGMENT_COUNT).toList());
    }

    @Override
    public String getDescription() {
      return "first-level packages";
    }
  }
}
