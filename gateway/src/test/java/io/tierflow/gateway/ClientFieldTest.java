package io.tierflow.gateway;

import static io.tierflow.gateway.RequestField.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.util.JsonFormat;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.tierflow.protocol.schema.Request;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Sets each field that the stock clients can send, and requires a refusal or another command for
 * the partition. The fields come from the clients, so a new one fails until it is handled.
 *
 * <p>A row of the tables has valid requests, separated by semicolons, of which one must show the
 * effect of the field. Its last column lists the fields that change no command: the timeout of the
 * call, and the tags that only name which other fields a client has set.
 */
@Timeout(60)
class ClientFieldTest {
  private static final Descriptors.ServiceDescriptor SERVICE =
      GatewayOuterClass.getDescriptor().findServiceByName("Gateway");

  /** These methods send no command. Their own tests cover the listed fields. */
  private static final Map<String, String> FIELDS_WITHOUT_COMMAND =
      Map.of(
          "ActivateJobs",
          "/type /worker /timeout /maxJobsToActivate /fetchVariable /requestTimeout /tenantIds"
              + " /tenantFilter",
          "StreamActivatedJobs",
          "/type /worker /timeout /fetchVariable /tenantIds /tenantFilter",
          "DeployProcess",
          "/processes/0/name /processes/0/definition",
          "DeployResource",
          "/resources/0/name /resources/0/content /tenantId",
          "DeleteResource",
          "/resourceKey /operationReference /deleteHistory",
          "EvaluateDecision",
          "/decisionKey /decisionId /variables /tenantId",
          "Topology",
          "");

  private final HttpClient http = HttpClient.newHttpClient();
  private final BlockingQueue<Request> sentRequests = new LinkedBlockingQueue<>();
  private ServerFixture fixture;

  private interface RequestSender {
    /** Returns whether the gateway has refused {@code request} as invalid. */
    boolean sendRequest(ObjectNode request) throws Exception;
  }

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
    fixture.requestListener = sentRequests::add;
  }

  @AfterEach
  void stopServer() {
    http.close();
    fixture.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/client-fields-grpc.csv", delimiter = '|', quoteCharacter = '\'')
  void appliesOrRefusesEachGrpcField(String name, String requests, String expected)
      throws Exception {
    Descriptors.MethodDescriptor method = SERVICE.findMethodByName(name);

    assertThat(
            findIgnoredFields(
                RequestField.listFields(method.getInputType()),
                requests,
                request -> sendGrpcRequest(method, request) == Status.Code.INVALID_ARGUMENT))
        .isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/client-fields-rest.csv", delimiter = '|', quoteCharacter = '\'')
  void appliesOrRefusesEachRestField(String route, String model, String requests, String expected)
      throws Exception {
    Class<?> type = Class.forName("io.camunda.client.protocol.rest." + model);

    assertThat(
            findIgnoredFields(
                RequestField.listFields(type),
                requests,
                request -> sendRestRequest(route, request) == 400))
        .isEqualTo(expected);
  }

  @Test
  void everyOtherGrpcMethodHasKnownFieldsOrIsRefused() throws Exception {
    String table =
        Files.readString(Path.of(getClass().getResource("/client-fields-grpc.csv").toURI()));
    for (Descriptors.MethodDescriptor method : SERVICE.getMethods()) {
      if (FIELDS_WITHOUT_COMMAND.containsKey(method.getName())) {
        assertThat(joinPointers(RequestField.listFields(method.getInputType())))
            .isEqualTo(FIELDS_WITHOUT_COMMAND.get(method.getName()));
      } else if (!table.contains("\n" + method.getName() + " |")) {
        assertThat(sendGrpcRequest(method, JSON.createObjectNode()))
            .as(method.getName())
            .isEqualTo(Status.Code.UNIMPLEMENTED);
      }
    }
  }

  private String findIgnoredFields(
      Stream<RequestField> fields, String requests, RequestSender sender) throws Exception {
    List<RequestField> ignored = new ArrayList<>(fields.toList());
    assertThat(ignored).isNotEmpty();
    for (String text : requests.split(";")) {
      ObjectNode request = parseRequest(text);
      assertThat(sender.sendRequest(request)).as("the refusal of " + text).isFalse();
      Set<Request> commands = takeCommands();
      assertThat(commands).as("the commands of " + text).isNotEmpty();
      sender.sendRequest(request);
      assertThat(takeCommands()).as("the commands of a repeat").isEqualTo(commands);

      for (RequestField field : List.copyOf(ignored)) {
        boolean isRefused = sender.sendRequest(field.setSample(request));
        if (!takeCommands().equals(commands) || isRefused) {
          ignored.remove(field);
        }
      }
    }
    return ignored.isEmpty() ? "none" : joinPointers(ignored.stream());
  }

  private static ObjectNode parseRequest(String text) throws JsonProcessingException {
    return (ObjectNode) JSON.readTree(text);
  }

  private static String joinPointers(Stream<RequestField> fields) {
    return fields.map(RequestField::pointer).collect(Collectors.joining(" "));
  }

  /** Returns the commands since the last call, without what differs between equal calls. */
  private Set<Request> takeCommands() {
    List<Request> requests = new ArrayList<>();
    sentRequests.drainTo(requests);
    return requests.stream()
        .map(request ->
            request.toBuilder()
                .clearCallId()
                .clearSlot()
                .clearRequestId()
                .clearIssuedAtMillis()
                .clearIsRetry()
                .build())
        .collect(Collectors.toSet());
  }

  private Status.Code sendGrpcRequest(Descriptors.MethodDescriptor method, ObjectNode json)
      throws Exception {
    DynamicMessage.Builder request = DynamicMessage.newBuilder(method.getInputType());
    JsonFormat.parser().merge(json.toString(), request);
    var descriptor =
        MethodDescriptor.newBuilder(
                ProtoUtils.marshaller(request.getDefaultInstanceForType()),
                ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(method.getOutputType())))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(SERVICE.getFullName() + "/" + method.getName())
            .build();
    CompletableFuture<Status> result = new CompletableFuture<>();
    var call = fixture.openStreamingCall(descriptor, CallOptions.DEFAULT, result);
    call.sendMessage(request.build());
    call.halfClose();
    return result.get().getCode();
  }

  private int sendRestRequest(String route, ObjectNode json) throws Exception {
    String[] methodAndPath = route.split(" ");
    URI address =
        URI.create("http://127.0.0.1:" + fixture.server.getHttpPort() + "/v2" + methodAndPath[1]);
    HttpRequest request =
        HttpRequest.newBuilder(address)
            .method(methodAndPath[0], HttpRequest.BodyPublishers.ofString(json.toString()))
            .header("Content-Type", "application/json")
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
