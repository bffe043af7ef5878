package io.tierflow.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallAccess;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.protocol.schema.BatchDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AccessControlTest {
  private static final String DEPLOYMENT = "gateway_protocol.Gateway/DeployResource";
  private static final String TOKEN_SUFFIX = "-0123456789-0123456789";

  @TempDir Path directory;

  @BeforeEach
  void writeTokens() throws IOException {
    for (Role role : Role.values()) {
      Files.writeString(directory.resolve(role.getTokenFileName()), role + TOKEN_SUFFIX);
    }
  }

  @Test
  void readerMayCallNoCommandOfTheGateway() throws IOException {
    AccessControl access = new AccessControl(new Tokens(directory), null, null);
    List<String> methodNames =
        GatewayGrpc.getServiceDescriptor().getMethods().stream()
            .map(MethodDescriptor::getFullMethodName)
            .toList();

    assertThat(methodNames).allMatch(name -> checkCall(access, name, Role.CLIENT).status().isOk());
    assertThat(methodNames)
        .filteredOn(name -> checkCall(access, name, Role.READER).status().isOk())
        .containsExactly("gateway_protocol.Gateway/Topology");
    assertThat(
            List.of(
                "tierflow.v1.Feed/PublishMessages", "tierflow.v1.Admin/SubmitOperation", "unknown"))
        .noneMatch(name -> checkCall(access, name, Role.READER).status().isOk());
  }

  @ParameterizedTest
  @CsvSource({
    "POST, /v2/incidents/search, READ_INSTANCES",
    "GET, /identity, READ_METRICS",
    "POST, /v2/process-definitions/1/statistics/element-instances, READ_INSTANCES",
    "POST, /v2/process-definitions/statistics/process-instances, READ_INSTANCES",
    "POST, /v2/process-definitions/statistics/process-instances-by-version, READ_INSTANCES",
    "POST, /v2/jobs/1/completion, RUN_INSTANCES",
    "POST, /v2/process-instances/search/cancellation, CHANGE_INSTANCES",
    "POST, /v2/process-instances/1/migration, CHANGE_INSTANCES",
    "POST, /v2/process-instances/cancellation, CHANGE_INSTANCES",
    "POST, /v2/batch-operations/1/suspension, CHANGE_INSTANCES",
    "POST, /v2/batch-operation-items/search, READ_INSTANCES",
    "PATCH, /v2/jobs/search, CHANGE_INSTANCES",
    "DELETE, /v2/user-tasks/1/assignee, CHANGE_INSTANCES",
    "POST, /v2/unknown, CHANGE_INSTANCES"
  })
  void classifiesRestCalls(String method, String path, Permission expected) {
    assertThat(Permission.findForHttp(method, path)).isEqualTo(expected);
  }

  @Test
  void securityDirectoryNeedsNoReaderToken() throws IOException {
    Files.delete(directory.resolve("reader.token"));

    assertThat(new Tokens(directory).findIdentity(Role.CLIENT + TOKEN_SUFFIX)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://login.test", "http://localhost@login.test", "login.test"})
  void issuerNeedsTlsBeyondLoopback(String issuer) {
    NodeConfig config = new NodeConfig(null, Map.of(), Map.of(Setting.OIDC_ISSUER, issuer));

    assertThatThrownBy(() -> OidcSettings.create(config)).hasMessageContaining("https://");
    assertThatThrownBy(() -> NodeSecurity.load(config)).hasMessageContaining("security-dir");
  }

  @Test
  void unwritableAuditLogRefusesOnlyAuditedCallsAndLosesNoRecord() throws Exception {
    Path logDirectory = Files.createDirectory(directory.resolve("log"));
    Path file = logDirectory.resolve("audit.jsonl");
    int callCount = 0;
    try (AuditLog log = new AuditLog(file)) {
      AccessControl access = new AccessControl(new Tokens(directory), null, log);
      Files.delete(file);
      Files.delete(logDirectory);
      DeployResourceRequest request =
          DeployResourceRequest.newBuilder()
              .addResources(
                  Resource.newBuilder()
                      .setName("a\n".repeat(1 << 19))
                      .setContent(ByteString.copyFromUtf8("secret")))
              .build();
      List<CompletableFuture<Status>> results = new ArrayList<>();
      for (; checkCall(access, DEPLOYMENT, Role.CLIENT).status().isOk(); callCount++) {
        CallRecorder recorder = checkCall(access, DEPLOYMENT, Role.CLIENT).recorder();
        results.add(Objects.requireNonNull(recorder).recordRequest(request, 0));
      }

      assertThat(results)
          .map(result -> result.get().getCode())
          .containsOnly(Status.Code.UNAVAILABLE);
      assertThat(checkCall(access, DEPLOYMENT, Role.CLIENT).status().getCode())
          .isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(checkCall(access, "gateway_protocol.Gateway/CompleteJob", Role.CLIENT))
          .isEqualTo(CallAccess.ALLOWED);
      Files.createDirectory(logDirectory);
      while (log.getQueuedBytes() != 0) {
        Thread.sleep(10);
      }
      assertThat(checkCall(access, DEPLOYMENT, Role.CLIENT).status()).isEqualTo(Status.OK);
    }

    assertThat(Files.readAllLines(file).stream().filter(line -> !line.isEmpty()))
        .hasSize(callCount)
        .allMatch(line -> line.contains("\"name\":\"client.token\"") && !line.contains("content"));
  }

  @Test
  void batchCreationIsDeniedToReadersAndAuditedWithoutVariables() throws Exception {
    String method = "tierflow.v1.Repair/CreateBatch";
    Path file = directory.resolve("audit.jsonl");
    BatchDefinition.Builder definition = BatchDefinition.newBuilder().setCancel(true);
    definition.getFilterBuilder().addConditionsBuilder().addValues("shipment");
    definition.getFilterBuilder().addVariablesBuilder().setVariableName("iban").addValues("secret");
    definition
        .getFilterBuilder()
        .addAlternativesBuilder()
        .addVariablesBuilder()
        .addValues("secret");
    try (AuditLog log = new AuditLog(file)) {
      AccessControl access = new AccessControl(new Tokens(directory), null, log);

      assertThat(checkCall(access, method, Role.READER).status().getCode())
          .isEqualTo(Status.Code.PERMISSION_DENIED);
      Objects.requireNonNull(checkCall(access, method, Role.CLIENT).recorder())
          .recordRequest(definition.build(), 0)
          .get();
    }

    assertThat(Files.readString(file))
        .contains("denial", "shipment", "iban")
        .doesNotContain("secret");
  }

  @Test
  void callMayStartOnceItsRecordFollowsThePartialLineOfAnEarlierProcess() throws Exception {
    Path file = Files.writeString(directory.resolve("audit.jsonl"), "{\"time\":");
    try (AuditLog log = new AuditLog(file)) {
      AccessControl access = new AccessControl(new Tokens(directory), null, log);
      CallRecorder recorder = checkCall(access, DEPLOYMENT, Role.CLIENT).recorder();

      assertThat(Objects.requireNonNull(recorder).recordRequest(null, 1).get())
          .isEqualTo(Status.OK);
      assertThat(Files.readAllLines(file)).hasSize(2).last().asString().contains("request");
    }
  }

  @Test
  void deniedFirstCallOfAnOperatorCommandIsAudited() throws Exception {
    String method = "tierflow.v1.Admin/GetClusterView";
    Path file = directory.resolve("audit.jsonl");
    try (AuditLog log = new AuditLog(file)) {
      AccessControl access = new AccessControl(new Tokens(directory), null, log);

      assertThat(checkCall(access, method, Role.OPERATOR)).isEqualTo(CallAccess.ALLOWED);
      assertThat(checkCall(access, method, Role.READER).status().getCode())
          .isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    assertThat(Files.readAllLines(file)).singleElement().asString().contains("denial", "reader");
  }

  private static CallAccess checkCall(AccessControl access, String methodName, Role role) {
    return access.checkCall(methodName, "Bearer " + role + TOKEN_SUFFIX);
  }
}
