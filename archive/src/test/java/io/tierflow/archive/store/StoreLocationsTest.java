package io.tierflow.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** None of these tests opens a connection. */
class StoreLocationsTest {
  private static final Map<String, String> CREDENTIALS =
      Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret");

  @Test
  void urlOutranksTheEnvironment() {
    Map<String, String> environment = new HashMap<>(CREDENTIALS);
    environment.putAll(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:1", "AWS_REGION", "one"));

    assertThat(StoreLocations.createS3Settings("s3://bucket", environment))
        .returns(URI.create("http://127.0.0.1:1"), S3Store.Settings::endpoint)
        .returns("one", S3Store.Settings::region)
        .returns("", S3Store.Settings::prefix);
    assertThat(
            StoreLocations.createS3Settings(
                "s3://bucket/a/B_c/?region=two&endpoint=https://[::1]:2", environment))
        .returns(URI.create("https://[::1]:2"), S3Store.Settings::endpoint)
        .returns("two", S3Store.Settings::region)
        .returns("bucket", S3Store.Settings::bucket)
        .returns("a/B_c", S3Store.Settings::prefix);
  }

  @Test
  void namesMissingCredentialsAndAMissingServer() {
    assertThatThrownBy(
            () -> StoreLocations.createS3Settings("s3://a?endpoint=http://127.0.0.1:1", Map.of()))
        .hasMessageContaining("AWS_ACCESS_KEY_ID");
    assertThatThrownBy(() -> StoreLocations.createS3Settings("s3://a", CREDENTIALS))
        .hasMessageContaining("needs ?region=NAME or ?endpoint=URL");
  }

  /** The metadata and the logs show a location, so it must hold no secret. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        " ",
        "gs://bucket",
        "s3://",
        "s3://id:secret@bucket",
        "s3://bucket?secretKey=secret",
        "s3://bucket?endpoint=http://id:secret@127.0.0.1",
        "s3://bucket?endpoint=127.0.0.1"
      })
  void refusesAnInvalidLocation(String location) {
    assertThatThrownBy(() -> StoreLocations.normalizeLocation(location))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void nodesOpenOnlyAbsolutePaths() {
    assertThat(StoreLocations.normalizeLocation("a/../b/"))
        .isEqualTo(Path.of("b").toAbsolutePath().toString());
    assertThatThrownBy(() -> StoreLocations.openStore("b", Map.of()))
        .hasMessageContaining("absolute");
  }
}
