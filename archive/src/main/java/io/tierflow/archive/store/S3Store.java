package io.tierflow.archive.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects below one prefix of a bucket. The server must support {@code If-None-Match} on
 * writes.
 */
public final class S3Store implements ObjectStore {
  /** Bounds one attempt, whose server may send a byte now and then. The client makes several. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_DELETED_COUNT = 1_000;

  /**
   * Nothing is looked up in the environment.
   *
   * @param endpoint null for Amazon's own in {@code region}
   * @param prefix empty, or a path without a slash at either end
   */
  public record Settings(
      @Nullable URI endpoint,
      String region,
      String bucket,
      String prefix,
      AwsCredentialsProvider credentials) {}

  private interface Call<T> {
    T run(String key) throws IOException;
  }

  private final S3Client client;
  private final String bucket;
  private final String keyPrefix;

  public S3Store(Settings settings) {
    bucket = settings.bucket();
    keyPrefix = settings.prefix().isEmpty() ? "" : settings.prefix() + "/";
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .defaultsMode(DefaultsMode.LEGACY)
            .region(Region.of(settings.region()))
            .credentialsProvider(settings.credentials())
            // Many compatible servers lack the trailing checksums. Content-MD5 protects the writes.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            // Some require Content-MD5 for the deletion of several objects.
            .addPlugin(LegacyMd5Plugin.create())
            .overrideConfiguration(overrides -> overrides.apiCallAttemptTimeout(ATTEMPT_TIMEOUT));
    if (settings.endpoint() != null) {
      builder.endpointOverride(settings.endpoint()).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    callServer(
        "write",
        name,
        key -> client.putObject(startPut(key, content).build(), RequestBody.fromBytes(content)));
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    return callServer(
        "create",
        name,
        key -> {
          try {
            client.putObject(
                startPut(key, content).ifNoneMatch("*").build(), RequestBody.fromBytes(content));
            return true;
          } catch (S3Exception failure) {
            if (failure.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
              throw failure;
            }
            // The object may be this call's own, if the client has repeated an unanswered attempt.
            return Arrays.equals(readObject(name, content.length + 1), content);
          }
        });
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    return callServer(
            "read",
            name,
            key -> {
              try {
                return Optional.of(
                    client.getObject(
                        request -> request.bucket(bucket).key(key),
                        (response, input) ->
                            readBody(input, (int) Math.min(maxBytes, response.contentLength()))));
              } catch (NoSuchKeyException absent) {
                return Optional.<byte[]>empty();
              }
            })
        .orElse(null);
  }

  /** The answer to HEAD would not tell a missing object from a missing bucket. */
  @Override
  public OptionalLong findSizeBytes(String name) throws IOException {
    return callServer(
        "find",
        name,
        key ->
            client
                .listObjectsV2(request -> request.bucket(bucket).prefix(key).maxKeys(1))
                .contents()
                .stream()
                .filter(object -> object.key().equals(key))
                .mapToLong(S3Object::size)
                .findFirst());
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    return callServer(
        "list",
        directory,
        key ->
            client
                .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(key + "/"))
                .contents()
                .stream()
                .map(object -> object.key().substring(keyPrefix.length()))
                .filter(ObjectNames::isValid)
                .sorted()
                .toList());
  }

  @Override
  public void deleteObject(String name) throws IOException {
    callServer(
        "delete", name, key -> client.deleteObject(request -> request.bucket(bucket).key(key)));
  }

  /** One request deletes a page of the listing. */
  @Override
  public void deleteDirectory(String directory) throws IOException {
    for (List<String> names :
        listObjects(directory).stream().gather(Gatherers.windowFixed(MAX_DELETED_COUNT)).toList()) {
      List<ObjectIdentifier> objects =
          names.stream()
              .map(name -> ObjectIdentifier.builder().key(keyPrefix + name).build())
              .toList();
      List<S3Error> errors =
          callServer(
              "delete",
              directory,
              _ ->
                  client
                      .deleteObjects(request ->
                          request.bucket(bucket).delete(delete -> delete.objects(objects)))
                      .errors());
      if (!errors.isEmpty()) {
        throw new IOException(
            "Cannot delete s3://%s/%s: %s"
                .formatted(bucket, errors.getFirst().key(), errors.getFirst().message()));
      }
    }
  }

  @Override
  public String getLocation(String name) {
    return "s3://" + bucket + "/" + keyPrefix + name;
  }

  @Override
  public boolean canBeUnmounted() {
    return false;
  }

  @Override
  public void close() {
    client.close();
  }

  private PutObjectRequest.Builder startPut(String key, byte[] content) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(key)
        .contentMD5(Md5Utils.md5AsBase64(content));
  }

  /** A broken connection must not look like a truncated object. */
  private static byte[] readBody(InputStream input, int sizeBytes) throws IOException {
    byte[] body = new byte[sizeBytes];
    new DataInputStream(input).readFully(body);
    return body;
  }

  private <T> T callServer(String action, String name, Call<T> call) throws IOException {
    try {
      return call.run(keyPrefix + ObjectNames.requireValid(name));
    } catch (SdkException | UncheckedIOException failure) {
      throw new IOException(
          "Cannot %s %s: %s".formatted(action, getLocation(name), failure.getMessage()), failure);
    }
  }
}
