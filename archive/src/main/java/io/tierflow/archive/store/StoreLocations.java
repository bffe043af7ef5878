package io.tierflow.archive.store;

import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * Opens an absolute path, or {@code s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]}. Credentials
 * come only from the environment's variables, so no metadata service is ever asked.
 */
public final class StoreLocations {
  private static final String S3_SCHEME = "s3://";
  private static final Pattern S3_URL =
      Pattern.compile("s3://([\\w.-]+)(?:/([^?]*?)/*)?(?:\\?(.*))?");
  private static final Pattern PARAMETER =
      Pattern.compile("endpoint=https?://[\\w.:\\[\\]/-]+|region=[\\w-]+");

  /** Compatible servers accept any region. */
  private static final String DEFAULT_REGION = "us-east-1";

  private StoreLocations() {}

  /** Returns {@code location} in the form that has the same meaning in every process. */
  public static String normalizeLocation(String location) {
    if (location.contains("://")) {
      parseParameters(matchUrl(location));
      return location;
    }
    if (location.isBlank()) {
      throw new IllegalArgumentException("The location is empty");
    }
    return Path.of(location).toAbsolutePath().normalize().toString();
  }

  /**
   * @throws IllegalArgumentException if {@code location} is invalid, or {@code environment} lacks
   *     what it needs
   */
  public static ObjectStore openStore(String location, Map<String, String> environment) {
    if (location.startsWith(S3_SCHEME)) {
      return new S3Store(createS3Settings(location, environment));
    }
    if (!Path.of(location).isAbsolute()) {
      throw new IllegalArgumentException(
          "The location '%s' is neither an absolute path nor an s3:// URL".formatted(location));
    }
    return new DirectoryStore(Path.of(location));
  }

  static S3Store.Settings createS3Settings(String location, Map<String, String> environment) {
    Matcher url = matchUrl(location);
    Map<String, String> values = parseParameters(url);
    values.putAll(environment);
    Optional<String> endpoint =
        findValue(values, "?endpoint", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    Optional<String> region = findValue(values, "?region", "AWS_REGION", "AWS_DEFAULT_REGION");
    if (endpoint.isEmpty() && region.isEmpty()) {
      throw new IllegalArgumentException(
          "%s needs ?region=NAME or ?endpoint=URL, or the variable AWS_REGION or AWS_ENDPOINT_URL"
              .formatted(location));
    }
    return new S3Store.Settings(
        endpoint.map(URI::create).orElse(null),
        region.orElse(DEFAULT_REGION),
        url.group(1),
        Objects.requireNonNullElse(url.group(2), ""),
        StaticCredentialsProvider.create(readCredentials(environment)));
  }

  /** The message omits the URL, which may hold a secret. */
  private static Matcher matchUrl(String location) {
    Matcher url = S3_URL.matcher(location);
    if (!url.matches()) {
      throw new IllegalArgumentException(
          "A location is a path, or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]");
    }
    return url;
  }

  /** The keys of the result start with a question mark, unlike those of an environment. */
  private static Map<String, String> parseParameters(Matcher url) {
    Map<String, String> values = new HashMap<>();
    if (url.group(3) != null) {
      for (String parameter : url.group(3).split("&", -1)) {
        if (!PARAMETER.matcher(parameter).matches()) {
          throw new IllegalArgumentException(
              "An s3:// URL takes only the parameters endpoint=http(s)://HOST[:PORT] and region=NAME");
        }
        String[] parts = parameter.split("=", 2);
        values.put("?" + parts[0], parts[1]);
      }
    }
    return values;
  }

  private static AwsCredentials readCredentials(Map<String, String> environment) {
    Optional<String> accessKey = findValue(environment, "AWS_ACCESS_KEY_ID");
    Optional<String> secretKey = findValue(environment, "AWS_SECRET_ACCESS_KEY");
    if (accessKey.isEmpty() || secretKey.isEmpty()) {
      throw new IllegalArgumentException(
          "S3 needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in the environment of every node and of the commands that read backups");
    }
    return findValue(environment, "AWS_SESSION_TOKEN")
        .<AwsCredentials>map(
            token -> AwsSessionCredentials.create(accessKey.get(), secretKey.get(), token))
        .orElseGet(() -> AwsBasicCredentials.create(accessKey.get(), secretKey.get()));
  }

  private static Optional<String> findValue(Map<String, String> values, String... keys) {
    return Stream.of(keys)
        .map(key -> values.getOrDefault(key, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
