package io.tierflow.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresUrlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://user:secret@127.0.0.1/history",
        "postgresql://user:secret@127.0.0.1:5432/history",
        "postgresql://127.0.0.1:5432?user=user&password=secret",
        "postgresql://127.0.0.1/history?password=secret%"
      })
  void invalidUrlIsRefusedWithoutItsPassword(String url) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Handler handler = new StreamHandler(output, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThatThrownBy(() -> new PostgresDatabase(url))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("secret");
    } finally {
      Logger.getLogger("").removeHandler(handler);
      handler.flush();
    }

    assertThat(output.toString(UTF_8)).doesNotContain("secret");
  }
}
