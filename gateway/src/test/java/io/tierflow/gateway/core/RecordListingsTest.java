package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.schema.FindInstances;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Lists of slots whose records need confirmation, and the incidents of large instances. */
class RecordListingsTest {
  private static final long INSTANCE_KEY = 1;
  private static final Request LIST =
      Request.newBuilder().setListUserTasks(ListRecords.newBuilder().setLimit(10)).build();
  private static final Request QUERY =
      Request.newBuilder()
          .setGetInstance(GetInstance.newBuilder().setInstanceKey(INSTANCE_KEY))
          .build();

  private final CoreFixture fixture = new CoreFixture(1, 1);
  private final GatewayCore core = fixture.addGateway();
  private final List<CallResult> results = new ArrayList<>();
  private final Set<Long> endedKeys = new HashSet<>();
  private int scanCount;

  @Test
  void listsTheReplacementOfATaskThatEndedDuringItsConfirmation() {
    endedKeys.add(2L);

    assertThat(listTaskKeys(index -> index == 0 ? createPage(2) : createPage(2, 3)))
        .containsExactly(3L);
  }

  @Test
  void scansAgainAfterAStepThatTheScanShowedInPart() {
    Page.Builder unsettled = createPage();
    unsettled.addUnconfirmedHitsBuilder().setKey(INSTANCE_KEY).setIsUnsettled(true);

    assertThat(listTaskKeys(index -> index < 2 ? unsettled : createPage(3))).containsExactly(3L);
  }

  @Test
  void doesNotWaitForTheRemovalOfACancelledInstance() {
    endedKeys.add(INSTANCE_KEY);

    assertThat(
            listTaskKeys(index -> {
              endedKeys.add(2L + index);
              return createPage(2 + index);
            }))
        .isEmpty();
    assertThat(scanCount).isLessThanOrEqualTo(2);
  }

  @Test
  void readsTheAttributesOfEachOldTaskOnceAndReplacesATaskThatEndedMeanwhile() {
    List<Long> readKeys = new ArrayList<>();
    fixture.cluster.responder =
        request -> {
          if (request.hasListUserTasks()) {
            Page.Builder page = scanCount++ == 0 ? createPage(2, 3) : createPage(3, 4);
            page.getUnconfirmedHitsBuilderList().forEach(hit -> hit.setReadsAttributes(true));
            return Response.newBuilder().setPage(page);
          }
          long key = request.getConfirmHit().getKey();
          readKeys.add(key);
          return key == 2
              ? Response.newBuilder().setStatus(Response.Status.NOT_FOUND)
              : Response.newBuilder()
                  .setInstance(InstanceView.newBuilder().addTags("tag" + key))
                  .setUserTaskProperties(UserTaskProperties.newBuilder().setPriority((int) key));
        };

    core.listRecords(LIST, 1_000, results::add);
    fixture.runMillis(900);

    assertThat(results.getFirst().response().getPage().getUserTasksList())
        .map(task ->
            task.getUserTaskKey() + ":" + task.getTagsList() + task.getProperties().getPriority())
        .containsExactly("3:[tag3]3", "4:[tag4]4");
    assertThat(readKeys).containsExactly(2L, 3L, 4L);
  }

  @Test
  void failsAsRetryableIfNoScanIsConfirmedInTime() {
    respondWithPages(index -> {
      endedKeys.add(2L + index);
      return createPage(2 + index);
    });
    core.listRecords(LIST, 1_000, results::add);
    fixture.runMillis(2_000);

    assertThat(results)
        .singleElement()
        .extracting(CallResult::outcome)
        .isIn(Outcome.UNAVAILABLE, Outcome.OVERLOADED);
  }

  /** All first scans precede the second ones, so each list that succeeds retains its 1 MiB. */
  @Test
  void refusesLargeListsWhileOthersRetainTheMaximumButNoSmallList() {
    Page.Builder largePage = Page.newBuilder().setNextKey(5);
    largePage.addIncidentsBuilder().setIncidentKey(1).setErrorMessage("x".repeat(1 << 20));
    Page.Builder smallPage = createPage(2).clearUnconfirmedHits();
    fixture.cluster.responder =
        request ->
            Response.newBuilder()
                .setPage(
                    request.hasListUserTasks()
                        ? smallPage
                        : request.getListIncidents().getStartKey() == 0
                            ? largePage
                            : Page.newBuilder());
    Request list =
        Request.newBuilder().setListIncidents(ListRecords.newBuilder().setLimit(10)).build();

    for (int round = 0; round < 2; round++) {
      List<Outcome> outcomes = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        core.listRecords(list, 5_000, result -> outcomes.add(result.outcome()));
      }
      core.listRecords(LIST, 5_000, results::add);
      fixture.runMillis(4_000);

      assertThat(outcomes).hasSize(100).containsOnly(Outcome.OK, Outcome.OVERLOADED);
      assertThat(outcomes).filteredOn(Outcome.OK::equals).hasSize(63);
    }
    assertThat(results).hasSize(2).allMatch(CallResult::isOk);
  }

  @Test
  void findsAnIncidentOfAnElementThatTheInstanceViewOmits() {
    IncidentView incident = IncidentView.newBuilder().setIncidentKey(9).build();
    respondWithPages(index ->
        index == 0 ? Page.newBuilder().setNextKey(5) : Page.newBuilder().addIncidents(incident));

    assertThat(queryInstance().response().getInstance().getIncidentsList())
        .containsExactly(incident);
  }

  @Test
  void returnsALargeInstanceWithoutIncidents() {
    respondWithPages(_ -> Page.newBuilder());

    assertThat(queryInstance().response().getInstance().getInstanceKey()).isEqualTo(INSTANCE_KEY);
  }

  @Test
  void doesNotReturnAnInstanceThatEndedBeforeItsIncidentsWereListed() {
    respondWithPages(_ -> {
      endedKeys.add(INSTANCE_KEY);
      return Page.newBuilder();
    });

    assertThat(queryInstance().outcome()).isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  void searchByKeyFillsItsLimitAfterRefutedHits() {
    fixture.cluster.responder =
        request -> {
          if (request.hasConfirmHit()) {
            boolean hasEnded = request.getConfirmHit().getKey() % 2 == 1;
            return Response.newBuilder()
                .setStatus(hasEnded ? Response.Status.NOT_FOUND : Response.Status.OK);
          }
          FindInstances search = request.getFindInstances();
          Page.Builder page = Page.newBuilder().addAllInstanceKeys(search.getConfirmedKeysList());
          long key = search.getConfirmedKeysCount() + search.getRefutedKeysCount();
          while (page.getInstanceKeysCount() < search.getLimit()) {
            page.addInstanceKeys(++key).addUnconfirmedHitsBuilder().setKey(key);
          }
          return Response.newBuilder().setPage(page.setHasMoreInstances(true));
        };
    Request search =
        Request.newBuilder().setFindInstances(FindInstances.newBuilder().setLimit(3)).build();

    core.submitRequest(search, 1_000, null, results::add);
    fixture.runMillis(900);

    assertThat(results).hasSize(1);
    assertThat(results.getFirst().response().getPage().getInstanceKeysList())
        .containsExactly(2L, 4L, 6L);
  }

  private CallResult queryInstance() {
    core.submitRequest(QUERY, 1_000, null, results::add);
    fixture.runMillis(900);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private List<Long> listTaskKeys(IntFunction<Page.Builder> pageByScanIndex) {
    respondWithPages(pageByScanIndex);
    core.listRecords(LIST, 1_000, results::add);
    fixture.runMillis(900);
    assertThat(results).singleElement().matches(CallResult::isOk);
    return results.getFirst().response().getPage().getUserTasksList().stream()
        .map(UserTaskView::getUserTaskKey)
        .toList();
  }

  private void respondWithPages(IntFunction<Page.Builder> pageByScanIndex) {
    fixture.cluster.responder =
        request -> {
          if (request.hasListIncidents() || request.hasListUserTasks()) {
            return Response.newBuilder().setPage(pageByScanIndex.apply(scanCount++));
          }
          return endedKeys.contains(Requests.getTargetKey(request))
              ? Response.newBuilder().setStatus(Response.Status.NOT_FOUND)
              : Response.newBuilder()
                  .setInstance(
                      InstanceView.newBuilder()
                          .setInstanceKey(INSTANCE_KEY)
                          .setMayOmitElements(true));
        };
  }

  private static Page.Builder createPage(long... taskKeys) {
    Page.Builder page = Page.newBuilder();
    for (long key : taskKeys) {
      page.addUserTasksBuilder()
          .setUserTaskKey(key)
          .setElementInstanceKey(key)
          .setInstanceKey(INSTANCE_KEY);
      page.addUnconfirmedHitsBuilder().setKey(key);
    }
    return page;
  }
}
