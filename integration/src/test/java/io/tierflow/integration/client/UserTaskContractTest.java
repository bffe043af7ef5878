package io.tierflow.integration.client;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.camunda.client.api.search.response.SearchResponse;
import io.camunda.client.api.search.response.UserTask;
import io.camunda.client.api.search.response.Variable;
import io.tierflow.integration.support.ClusterTest;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserTaskContractTest extends ClusterTest {
  private static final OffsetDateTime DATE = OffsetDateTime.parse("2030-01-31T12:00:00+02:00");

  private long instanceKey;
  private long taskKey;

  @BeforeEach
  void createTask() {
    deployModel(
        startModel()
            .userTask("review")
            .zeebeUserTask()
            .zeebeCandidateGroups("sales")
            .zeebeCandidateUsers("ann")
            .zeebeDueDate("2029-01-01T00:00:00Z")
            .zeebeTaskPriority("70")
            .zeebeInputExpression("amount + 1", "amount")
            .done());
    instanceKey = createInstance("{'amount':1,'order':{'id':'Größe'},'zone':null}");
    taskKey = searchTask().getUserTaskKey();
  }

  @Test
  void assignsAndUnassignsATask() {
    client.newAssignUserTaskCommand(taskKey).assignee("ann").allowOverride(false).execute();
    assertThat(getTask().getAssignee()).isEqualTo("ann");
    assertRejected(
        FAILED_PRECONDITION,
        client.newAssignUserTaskCommand(taskKey).assignee("bob").allowOverride(false)::execute);
    client.newAssignUserTaskCommand(taskKey).assignee("bob").execute();
    assertThat(getTask().getAssignee()).isEqualTo("bob");
    client.newUnassignUserTaskCommand(taskKey).execute();
    assertThat(getTask().getAssignee()).isNull();

    client.newCompleteUserTaskCommand(taskKey).execute();
    assertThat(client.newUserTaskGetRequest(taskKey).execute().getCompletionDate()).isNotNull();
    assertRejected(NOT_FOUND, client.newUnassignUserTaskCommand(taskKey)::execute);
    assertRejected(NOT_FOUND, client.newUserTaskVariableSearchRequest(taskKey)::execute);
  }

  @Test
  void exactlyOneOfConcurrentClaimsSucceeds() {
    List<CompletableFuture<String>> claims =
        IntStream.range(0, 20)
            .mapToObj(index -> "user" + index)
            .map(name ->
                client
                    .newAssignUserTaskCommand(taskKey)
                    .assignee(name)
                    .allowOverride(false)
                    .send()
                    .handle((_, failure) -> failure == null ? name : "")
                    .toCompletableFuture())
            .toList();

    assertThat(
            claims.stream().map(CompletableFuture::join).filter(name -> !name.isEmpty()).toList())
        .containsExactly(getTask().getAssignee());
  }

  @Test
  void anIdempotencyKeyCoversOneKindOfChange() {
    String path = "/user-tasks/" + taskKey;
    String[] header = {"idempotency-key", "same"};
    String claim = "{'assignee':'ann','allowOverride':false}";
    assertThat(sendRest("POST", path + "/assignment", claim, header).statusCode()).isEqualTo(204);
    assertThat(sendRest("DELETE", path + "/assignee", "", header).statusCode()).isEqualTo(204);
    assertThat(sendRest("POST", path + "/assignment", claim, header).statusCode()).isEqualTo(204);

    assertThat(getTask().getAssignee()).isNull();
  }

  @Test
  void updateMayHaveOnlyAnAction() {
    client.newUpdateUserTaskCommand(taskKey).action("pause").execute();

    assertThat(getTask().getPriority()).isEqualTo(70);
  }

  @Test
  void updatesOnlyTheGivenProperties() {
    client.newUpdateUserTaskCommand(taskKey).followUpDate(DATE).candidateGroups("a", "b").execute();
    UserTask first = getTask();
    client
        .newUpdateUserTaskCommand(taskKey)
        .clearDueDate()
        .clearCandidateUsers()
        .priority(0)
        .execute();
    UserTask second = getTask();

    assertThat(first.getPriority()).isEqualTo(70);
    assertThat(first.getCandidateUsers()).containsExactly("ann");
    assertThat(first.getDueDate()).isEqualTo("2029-01-01T00:00:00Z");
    assertThat(second.getPriority()).isZero();
    assertThat(second.getCandidateUsers()).isEmpty();
    assertThat(second.getDueDate()).isNull();
    assertThat(second.getFollowUpDate()).isEqualTo(DATE);
    assertThat(second.getCandidateGroups()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          POST  | /assignment       | {'assignee':' '}                      | assignee must not be blank
          POST  | /assignment       | {'assignee':'a','action':[1]}         | action
          PATCH | ""                | {}                                    | changeset must have
          PATCH | ""                | {'changeset':{'priority':101}}        | from 0 to 100
          PATCH | ""                | {'changeset':{'dueDate':'tomorrow'}}  | changeset.dueDate
          PATCH | ""                | {'changeset':{'priority':1,'name':1}} | changeset.name
          POST  | /variables/search | {'filter':{'name':{'$like':'a*'}}}    | filter.name
          POST  | /variables/search | {'sort':[{'field':'value'}]}          | can only be name
          """)
  void refusesAnInvalidRequest(String method, String suffix, String body, String expectedText) {
    var response = sendRest(method, "/user-tasks/" + taskKey + suffix, body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedText);
  }

  @Test
  void listsTheVisibleVariables() {
    assertThat(client.newUserTaskVariableSearchRequest(taskKey).execute().items())
        .extracting(Variable::getName, Variable::getValue, Variable::getScopeKey)
        .containsExactly(
            tuple("amount", "2", taskKey),
            tuple("order", "{\"id\":\"Größe\"}", instanceKey),
            tuple("zone", "null", instanceKey));
    SearchResponse<Variable> page =
        client
            .newUserTaskVariableSearchRequest(taskKey)
            .filter(filter -> filter.name(name -> name.in("zone", "absent", "amount")))
            .sort(sort -> sort.name().desc())
            .page(request -> request.from(1).limit(5))
            .execute();

    assertThat(page.items()).map(Variable::getName).containsExactly("amount");
    assertThat(page.page().totalItems()).isEqualTo(2);
    assertThat(
            client
                .newUserTaskVariableSearchRequest(taskKey)
                .page(request -> request.from(3))
                .execute()
                .items())
        .isEmpty();
  }

  @Test
  void refusesAPageOfVariablesThatIsTooLarge() {
    String text = "x".repeat(3_000_000);
    for (String name : List.of("a", "b", "c")) {
      client.newSetVariablesCommand(instanceKey).variable(name, text).execute();
    }

    assertThat(
            assertRejected(
                INVALID_ARGUMENT, client.newUserTaskVariableSearchRequest(taskKey)::execute))
        .contains("page.limit");
    assertThat(
            client
                .newUserTaskVariableSearchRequest(taskKey)
                .filter(filter -> filter.name("b"))
                .execute()
                .singleItem()
                .getValue())
        .hasSize(text.length() + 2);
  }

  /** Also checks that the search has every acknowledged change. */
  private UserTask getTask() {
    UserTask task = client.newUserTaskGetRequest(taskKey).execute();
    assertThat(task).usingRecursiveComparison().isEqualTo(searchTask());
    return task;
  }

  private UserTask searchTask() {
    return client
        .newUserTaskSearchRequest()
        .filter(filter -> filter.processInstanceKey(instanceKey))
        .execute()
        .singleItem();
  }
}
