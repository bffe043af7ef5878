package io.tierflow.raft;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import org.junit.jupiter.api.Test;

class PackageStructureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.tierflow.raft");

  @Test
  void packagesHaveNoCycle() {
    slices().matching("io.tierflow.raft.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreDependsOnNoRuntimeServiceAndNoPolicy() {
    createIsolationRule("core").check(CLASSES);
  }

  @Test
  void detectsADependencyOnTheRuntime() {
    assertThatThrownBy(() -> createIsolationRule("host").check(CLASSES))
        .hasMessageContaining("EventLoop");
  }

  private static ArchRule createIsolationRule(String packageName) {
    return noClasses()
        .that()
        .resideInAPackage("io.tierflow.raft." + packageName)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "io\\.tierflow\\.(runtime\\..*|raft\\.(host|policy|snapshot|store)\\..*"
                + "|raft\\..*\\.(ReplicaObserver|LogStorage.*))");
  }
}
