package io.tierflow.engine.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldCallsTest {
  private long nowMillis;
  private int noticeCount;

  @ParameterizedTest
  @CsvSource({"0, false, 30", "200, false, 830", "200, true, 30"})
  void noticeWaitsForTheQueuesBetweenSlots(
      long queueDelayMillis, boolean hasSilentPartition, long expectedMillis) {
    HeldCalls calls = new HeldCalls(createHost(queueDelayMillis), 1);
    calls.registerCall(new GatewayCall(new GatewayId(0, 0), 1), 0, 0, () -> {});

    nowMillis = expectedMillis - 1;
    calls.onTick(hasSilentPartition);
    assertThat(noticeCount).isZero();

    nowMillis = expectedMillis;
    calls.onTick(hasSilentPartition);
    assertThat(noticeCount).isOne();
  }

  private EngineHost createHost(long queueDelayMillis) {
    return (EngineHost)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EngineHost.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getMonotonicMillis" -> nowMillis;
                  case "getSlotCommandDelayMillis" -> queueDelayMillis;
                  case "sendResponse" -> ++noticeCount;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
