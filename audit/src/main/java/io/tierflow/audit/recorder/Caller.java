package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc.GatewayBlockingStub;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Sends operations, retries them through other gateways, and records every attempt. */
final class Caller {
  private static final Metadata.Key<String> IDEMPOTENCY_KEY =
      Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> CONTENT_TYPE =
      Metadata.Key.of("content-type", Metadata.ASCII_STRING_MARSHALLER);

  private final Session session;
  private final Gateways gateways;
  private final HttpQueries queries;

  Caller(Session session, Gateways gateways, HttpQueries queries) {
    this.session = session;
    this.gateways = gateways;
    this.queries = queries;
  }

  Operation createOperation(Event.Builder template, Operation.Sender sender) {
    return new Operation(template.setOperationId(session.createToken()).build(), sender);
  }

  Event executeOperation(Operation operation) {
    return executeOperation(operation, gateways.selectGateway());
  }

  /** Returns the last attempt. Some repeatable operations are sent twice concurrently. */
  Event executeOperation(Operation operation, int firstGatewayIndex) {
    if (operation.isRepeatable() && Session.drawPercent(2)) {
      session.startTask(
          () -> sendAttempt(operation, gateways.selectGateway(), drawTimeoutMillis()));
    }
    long shortTimeoutMillis = operation.template().getFirstTimeoutMillis();
    Event attempt =
        sendAttempt(
            operation,
            firstGatewayIndex,
            shortTimeoutMillis == 0 ? drawTimeoutMillis() : shortTimeoutMillis);
    for (long backoffMillis = 20; !session.isStopped && isRetryable(operation, attempt); ) {
      // A client with short deadlines retries while its earlier attempt is still in progress.
      Session.sleepMillis(
          Math.min(backoffMillis, shortTimeoutMillis == 0 ? 1000 : shortTimeoutMillis / 4));
      shortTimeoutMillis = Math.min(shortTimeoutMillis * 3 / 2, 10_000);
      backoffMillis = Math.min(2 * backoffMillis, 1000);
      attempt =
          sendAttempt(
              operation,
              gateways.selectGateway(),
              shortTimeoutMillis == 0 ? drawTimeoutMillis() : shortTimeoutMillis);
    }
    return attempt;
  }

  private static boolean isRetryable(Operation operation, Event attempt) {
    return switch (attempt.getOutcome()) {
      case REFUSED, NOT_SENT -> true;
      case UNKNOWN -> operation.isRepeatable();
      default -> false;
    };
  }

  /**
   * Short deadlines expire during an election, when the gateway must tell "refused" from "unknown".
   */
  private static long drawTimeoutMillis() {
    return Session.drawPercent(20) ? ThreadLocalRandom.current().nextLong(100, 1500) : 10_000;
  }

  Event sendAttempt(Operation operation, int gatewayIndex, long timeoutMillis) {
    Event.Builder attempt = operation.template().toBuilder().setGatewayIndex(gatewayIndex);
    GatewayBlockingStub stub = GatewayGrpc.newBlockingStub(gateways.getChannel(gatewayIndex));
    if (attempt.getDeduplication() == Deduplication.IDEMPOTENCY_KEY) {
      Metadata headers = new Metadata();
      headers.put(IDEMPOTENCY_KEY, session.getIdempotencyKey(attempt));
      stub = stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
      attempt.setToken(attempt.getOperationId());
    } else if (attempt.getToken() == 0) {
      attempt.setToken(session.createToken());
    }
    attempt.setStartMicros(session.getMicros());
    try {
      operation
          .sender()
          .sendAttempt(stub.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS), attempt);
    } catch (StatusRuntimeException exception) {
      attempt
          .setOutcome(classifyFailure(exception))
          .setDetail(String.valueOf(exception.getMessage()));
      if (!isSentByServer(exception)) {
        gateways.reportFailure(gatewayIndex);
      }
    }
    return session.recordAttempt(attempt);
  }

  Operation createCancellation(int caseId, long instanceKey) {
    return createOperation(
        Event.newBuilder()
            .setKind(Kind.CANCEL)
            .setCaseId(caseId)
            .setInstanceKey(instanceKey)
            .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
        (stub, _) ->
            stub.cancelProcessInstance(
                CancelProcessInstanceRequest.newBuilder()
                    .setProcessInstanceKey(instanceKey)
                    .build()));
  }

  /** Reads the instance once through REST. */
  Event readInstance(int caseId, long instanceKey) {
    int gatewayIndex = gateways.selectGateway();
    Event.Builder read =
        Event.newBuilder()
            .setKind(Kind.READ)
            .setCaseId(caseId)
            .setInstanceKey(instanceKey)
            .setGatewayIndex(gatewayIndex)
            .setOutcome(Outcome.UNKNOWN)
            .setStartMicros(session.getMicros());
    queries
        .fetchPath(gatewayIndex, "/v2/process-instances/" + instanceKey)
        .ifPresent(response -> {
          JsonNode instance =
              response.statusCode() == 200 ? Variables.parseJson(response.body()) : null;
          if (instance != null && !instance.path("endDate").isTextual()) {
            read.setOutcome(Outcome.OK)
                .setState(Variables.parseState(instance.required("variables")));
            List<String> elementIds = instance.path("activeElements").findValuesAsText("elementId");
            Stream.concat(SignalDriver.WAITS.stream(), RaceDriver.STAGES.stream())
                .filter(wait -> elementIds.contains(wait.name()))
                .forEach(read::setStep);
            if (session.isStopped) {
              read.setDetail(instance.path("activeElements") + " " + instance.path("incidents"));
            }
          } else if (instance != null || response.statusCode() == 404) {
            read.setOutcome(Outcome.NOT_FOUND);
          } else if (response.statusCode() < 503) {
            read.setOutcome(Outcome.REJECTED).setDetail(response.body());
          }
        });
    return session.recordAttempt(read);
  }

  static Outcome classifyFailure(StatusRuntimeException exception) {
    return classifyStatus(exception.getStatus(), isSentByServer(exception));
  }

  /** Applies the table of statuses in docs/api.md. */
  static Outcome classifyStatus(Status status, boolean isSentByServer) {
    return switch (status.getCode()) {
      case OK -> Outcome.OK;
      case NOT_FOUND -> Outcome.NOT_FOUND;
      case ALREADY_EXISTS -> Outcome.ALREADY_EXISTS;
      case INVALID_ARGUMENT,
          FAILED_PRECONDITION,
          UNIMPLEMENTED,
          PERMISSION_DENIED,
          UNAUTHENTICATED ->
          Outcome.REJECTED;
      case UNAVAILABLE, RESOURCE_EXHAUSTED -> {
        if (isSentByServer) {
          yield Outcome.REFUSED;
        }
        yield status.getCause() instanceof ConnectException ? Outcome.NOT_SENT : Outcome.UNKNOWN;
      }
      default ->
          String.valueOf(status.getDescription()).contains("The command failed")
              ? Outcome.REJECTED
              : Outcome.UNKNOWN;
    };
  }

  /** A status from the server has a content type; one that the library produces has no metadata. */
  private static boolean isSentByServer(StatusRuntimeException exception) {
    Metadata trailers = exception.getTrailers();
    return trailers != null && trailers.containsKey(CONTENT_TYPE);
  }
}
