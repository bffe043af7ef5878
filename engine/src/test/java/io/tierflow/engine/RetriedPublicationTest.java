package io.tierflow.engine;

import static io.tierflow.engine.MessageClient.HOUR_MILLIS;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's retry revives an expired message if that contradicts nothing, or else fails. */
class RetriedPublicationTest extends EngineFixture {
  private static final long TTL_MILLIS = 2_000;

  private final MessageClient messages = new MessageClient(client);

  /** A size of 1,000 bytes gives each message a page. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void messagesThatAllExpiredAreRevivedInOrder(int sizeBytes) {
    List<Request.Builder> requests =
        List.of(publishUnanswered(1, sizeBytes, "a"), publishUnanswered(2, sizeBytes, "b"));
    long key = createReceiverAfterExpiry("k");

    requests.forEach(client::sendAndExpectOk);

    assertThat(messages.getSeenValues(key)).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "elsewhere"})
  void messageStaysExpiredOnceItsSuccessorIsTaken(String placementKey) {
    Request.Builder retry = publishUnanswered(1, 0, "");
    messages.publishRange("k", 2, 3, HOUR_MILLIS, 0);
    long key = createReceiverAfterExpiry(placementKey);

    assertIsNotAcknowledged(retry);
    cluster.runFor(1_000);

    assertThat(messages.getSeenValues(key)).containsExactly(2);
  }

  @Test
  void messageStaysExpiredOnceASuccessorOfAnotherNameIsTaken() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createNode(
                    "eventBasedGateway",
                    "choice",
                    "<outgoing>choice-first</outgoing><outgoing>choice-second</outgoing>"),
                createCatch("first", createMessage("scan")),
                createTask("received")),
            connectItems(
                "choice",
                createCatch("second", createMessage("stop")),
                createCatch("third", createMessage("scan")),
                "received")));
    Request.Builder retry = publishUnanswered(1, 0, "");
    client.publishMessage("stop", "k", HOUR_MILLIS, "{}");
    cluster.nowMillis += 2 * TTL_MILLIS;
    long key = client.createInstance(PROCESS, "k", "{'key':'k'}");

    assertIsNotAcknowledged(retry);

    assertThat(client.getActiveElementIds(key)).containsExactly("third");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void messageStaysExpiredOnceItsIdIsReused(int sizeBytes) {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    Request.Builder retry = publishUnanswered(1, sizeBytes, "id");
    cluster.nowMillis += 2 * TTL_MILLIS;
    client.sendAndExpectOk(messages.createRequest("k", 2, TTL_MILLIS, sizeBytes, "id"));

    assertIsNotAcknowledged(retry);

    assertThat(messages.getSeenValues(messages.createReceiver(PROCESS, "k", "k", 9)))
        .containsExactly(2);
  }

  @Test
  void messageWhoseSkippedRangeIsPurgedIsNotListedAsConsumed() {
    Request.Builder retry = publishUnanswered(1, 0, "");
    long key = createReceiverAfterExpiry("k");
    cluster.runFor(25_000);
    messages.publishRange("k", 2, 3, HOUR_MILLIS, 0);

    assertIsNotAcknowledged(retry);

    assertThat(messages.getSeenValues(key)).containsExactly(2);
    assertThat(messages.listMessages("k")).map(MessageClient::getValue).containsExactly(2);
  }

  @Test
  void messageIsNotAcknowledgedIfAWaitHasTakenALaterOneInstead() {
    Request.Builder retry = publishUnanswered(1, 0, "");
    long key = createReceiverAfterExpiry("k");
    messages.publishRange("k", 2, 3, HOUR_MILLIS, 0);

    assertIsNotAcknowledged(retry);

    assertThat(messages.getSeenValues(key)).containsExactly(2);
  }

  @Test
  void clientsRepeatDoesNotAcknowledgeAMessageThatItsRetryCouldNotRevive() {
    Request.Builder request = publishWithIdempotencyKey();
    long key = createReceiverAfterExpiry("k");
    messages.publishRange("k", 2, 3, HOUR_MILLIS, 0);
    assertIsNotAcknowledged(request.setIsRetry(true));

    request.setIsRetry(false).setIssuedAtMillis(cluster.nowMillis);

    assertThat(client.sendRequest(request).getStatus()).isEqualTo(Response.Status.INTERNAL);
    assertThat(messages.getSeenValues(key)).containsExactly(2);
  }

  /** Neither call's answer has reached the client. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfEitherConcurrentCallRevivesTheMessage(boolean isOfFirstCall) {
    Request.Builder retry = publishTwice(isOfFirstCall);
    long key = createReceiverAfterExpiry("k");

    client.sendAndExpectOk(retry);

    assertThat(messages.getSeenValues(key)).containsExactly(1);
  }

  /** The first call has timed out at its client, so it has no retry. */
  @Test
  @ExpectedFailure(message = "messages after the only acknowledgement")
  void retryOfALaterRepeatRevivesAMessageThatExpiredDuringIt() {
    Request.Builder repeat =
        publishWithIdempotencyKey().setIssuedAtMillis(cluster.nowMillis + 1_000);
    long key = createReceiverAfterExpiry("k");

    client.sendAndExpectOk(repeat.setIsRetry(true));

    assertThat(messages.getSeenValues(key))
        .as("messages after the only acknowledgement")
        .containsExactly(1);
  }

  /** The first call's answer has reached the client, but the leader has the same inputs. */
  @Test
  @ExpectedFailure(message = "messages taken after their expiry")
  void retryRevivesNoMessageThatAConcurrentCallHasAcknowledged() {
    Request.Builder retry = publishTwice(false);
    long key = createReceiverAfterExpiry("k");

    client.sendAndExpectOk(retry);

    assertThat(messages.getSeenValues(key)).as("messages taken after their expiry").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, false", "5, true"})
  void retryKeepsTheSuccessThatAConcurrentCallHasGot(int level, boolean isOfFirstCall) {
    cluster.featureLevel = level;
    Request.Builder retry = publishTwice(isOfFirstCall);
    long key = createReceiverAfterExpiry("k");
    messages.publishRange("k", 2, 3, HOUR_MILLIS, 0);

    assertIsNotAcknowledged(retry);
    client.sendAndExpectOk(retry.setIsRetry(false).setIssuedAtMillis(cluster.nowMillis));

    assertThat(messages.getSeenValues(key)).containsExactly(2);
  }

  @Test
  void retryRevivesAMessageWithAnIdempotencyKey() {
    Request.Builder request = publishWithIdempotencyKey();
    long key = createReceiverAfterExpiry("k");

    client.sendAndExpectOk(request.setIsRetry(true));

    assertThat(messages.getSeenValues(key)).containsExactly(1);
  }

  @Test
  void messageIsRevivedAfterThePurgeWatermarkHasPassedIt() {
    Request.Builder retry = publishUnanswered(1, 0, "");
    long key = createReceiverAfterExpiry("k");
    cluster.runFor(25_000);

    client.sendAndExpectOk(retry);

    assertThat(messages.getSeenValues(key)).containsExactly(1);
  }

  @Test
  void messageThatOneProcessHasConsumedIsRevivedOnlyForOthers() {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    client.deployResource(MessageClient.createReceiver("other"));
    long firstKey = messages.createReceiver(PROCESS, "k", "k", 9);
    Request.Builder retry = publishUnanswered(1, 0, "");
    cluster.runFor(25_000);
    long secondKey = messages.createReceiver("other", "k", "k", 9);

    client.sendAndExpectOk(retry);

    assertThat(messages.getSeenValues(firstKey)).containsExactly(1);
    assertThat(messages.getSeenValues(secondKey)).containsExactly(1);
  }

  @Test
  void startMessageIsNotAcknowledgedIfALaterOneHasStartedInstead() {
    Request.Builder retry = expireUnansweredStartMessage();
    messages.publishRange("k", 2, 3, TTL_MILLIS, 0);

    assertIsNotAcknowledged(retry);
  }

  @Test
  void retriedStartMessageStartsAnInstance() {
    Request.Builder retry = expireUnansweredStartMessage();

    client.sendAndExpectOk(retry);

    assertThat(client.activateJobs("work")).as("jobs of the second instance").hasSize(1);
  }

  /** Publishes a message whose answer counts as lost, and returns the gateway's retry. */
  private Request.Builder publishUnanswered(int value, int sizeBytes, String id) {
    Request.Builder request = messages.createRequest("k", value, TTL_MILLIS, sizeBytes, id);
    client.sendAndExpectOk(request);
    return request.setIsRetry(true);
  }

  /** The message expires while an earlier instance runs, which then ends. Returns the retry. */
  private Request.Builder expireUnansweredStartMessage() {
    String start = createNode("startEvent", "start", createMessage("scan"));
    client.deployResource(createProcess(PROCESS, connectItems(start, createTask("work"))));
    messages.publishRange("k", 0, 1, TTL_MILLIS, 0);
    Request.Builder retry = publishUnanswered(1, 0, "");
    cluster.runFor(2 * TTL_MILLIS);
    client.completeJob(client.activateJob("work"), "{}");
    return retry;
  }

  private Request.Builder publishWithIdempotencyKey() {
    Request.Builder request = messages.createRequest("k", 1, TTL_MILLIS, 0, "");
    request.getRequestIdBuilder().setClientSupplied(true);
    client.sendAndExpectOk(request);
    return request;
  }

  /** Makes two calls with one idempotency key, and returns the retry of one of them. */
  private Request.Builder publishTwice(boolean isOfFirstCall) {
    Request.Builder first = publishWithIdempotencyKey();
    Request.Builder second = first.clone().setIssuedAtMillis(first.getIssuedAtMillis() + 1);
    client.sendAndExpectOk(second);
    return (isOfFirstCall ? first : second).setIsRetry(true);
  }

  /** The gateway reports this status of a retry as an unknown outcome. */
  private void assertIsNotAcknowledged(Request.Builder retry) {
    assertThat(client.sendRequest(retry).getStatus()).isEqualTo(Response.Status.REQUEST_EXPIRED);
  }

  private long createReceiverAfterExpiry(String placementKey) {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    cluster.nowMillis += 2 * TTL_MILLIS;
    return messages.createReceiver(PROCESS, placementKey, "k", 9);
  }
}
