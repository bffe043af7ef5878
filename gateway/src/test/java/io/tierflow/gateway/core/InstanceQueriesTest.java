package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InstanceQueriesTest {
  private static final long LARGE_KEY = 1;
  private static final long SMALL_KEY = 2;

  private final CoreFixture fixture = new CoreFixture(1, 1);
  private final GatewayCore core = fixture.addGateway();
  private final List<CallResult> results = new ArrayList<>();
  private final Set<Long> unlimitedCallNumbers = new HashSet<>();
  private boolean answersLargeQueries = true;

  @BeforeEach
  void answerQueries() {
    fixture.cluster.responder =
        request -> {
          GetInstance query = request.getGetInstance();
          if (query.getMaxBytes() == 0) {
            unlimitedCallNumbers.add(CallIds.getCallNumber(request.getCallId()));
          }
          InstanceView.Builder view =
              InstanceView.newBuilder()
                  .setInstanceKey(query.getInstanceKey())
                  .setExceedsMaxBytes(
                      query.getMaxBytes() != 0 && query.getInstanceKey() == LARGE_KEY);
          return query.getMaxBytes() != 0 || answersLargeQueries
              ? Response.newBuilder().setInstance(view)
              : null;
        };
  }

  @Test
  void repeatsEachQueryOfALargeInstanceWithoutItsLimit() {
    submitQueries(LARGE_KEY, 50);

    fixture.runMillis(900);

    assertThat(results)
        .hasSize(50)
        .allMatch(result -> result.isOk() && !result.response().getInstance().getExceedsMaxBytes());
  }

  @Test
  void runsTwoLargeQueriesAtATimeBesideSmallOnesAndEndsTheOthersAtTheirTimeout() {
    answersLargeQueries = false;
    submitQueries(LARGE_KEY, 50);
    submitQueries(SMALL_KEY, 5);

    fixture.runMillis(900);
    assertThat(unlimitedCallNumbers).hasSize(2);
    assertThat(results).hasSize(5).allMatch(CallResult::isOk);

    fixture.runMillis(300);
    assertThat(results).hasSize(55);
  }

  private void submitQueries(long instanceKey, int count) {
    Request request =
        Request.newBuilder()
            .setGetInstance(GetInstance.newBuilder().setInstanceKey(instanceKey))
            .build();
    for (int index = 0; index < count; index++) {
      core.submitRequest(request, 1_000, null, results::add);
    }
  }
}
