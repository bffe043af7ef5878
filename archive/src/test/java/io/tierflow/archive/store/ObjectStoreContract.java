package io.tierflow.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What every store must do. Each test gets an empty one. */
abstract class ObjectStoreContract {
  abstract ObjectStore getStore();

  /** Returns how often to race creations against each other. */
  abstract int getContestCount();

  @Test
  void readsReplacesAndDeletesObjects() throws IOException {
    ObjectStore store = getStore();
    byte[] largeContent = new byte[16 << 20];
    new Random(1).nextBytes(largeContent);
    assertThat(store.readObject("a/b", 10)).isNull();
    assertThat(store.findSizeBytes("a/b")).isEmpty();

    for (byte[] content : List.of(largeContent, new byte[0], new byte[] {1, 2, 3})) {
      store.putObject("a/b", content);
      assertThat(Arrays.mismatch(store.readObject("a/b", largeContent.length), content))
          .isNegative();
      assertThat(store.findSizeBytes("a/b")).hasValue(content.length);
    }
    assertThat(store.readObject("a/b", 2)).containsExactly(1, 2);

    store.putObject("a/bc", new byte[1]);
    store.deleteObject("a/b");
    store.deleteObject("a/b");
    assertThat(store.readObject("a/b", 10)).isNull();
    assertThat(store.findSizeBytes("a/b")).isEmpty();
  }

  /** One page of S3 has 1,000 names. */
  @Test
  void listsAllObjectsOfOneDirectoryInOrder() throws IOException {
    ObjectStore store = getStore();
    List<String> names =
        IntStream.range(0, 1_010)
            .mapToObj(index -> "a/" + index % 7 + "/" + index)
            .sorted()
            .toList();
    assertThat(store.listObjects("a")).isEmpty();
    for (String name : names.reversed()) {
      store.putObject(name, new byte[1]);
    }
    store.putObject("ab/c", new byte[1]);

    assertThat(store.listObjects("a")).isEqualTo(names);
    store.deleteDirectory("a/1");
    store.deleteDirectory("absent");
    assertThat(store.listObjects("a"))
        .isEqualTo(names.stream().filter(name -> !name.startsWith("a/1/")).toList());
  }

  @Test
  void exactlyOneOfConcurrentCreationsWinsAndMayRepeatItself() throws Exception {
    ObjectStore store = getStore();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (int round = 0; round < getContestCount(); round++) {
        String name = "owner/" + round;
        List<Callable<Boolean>> creations =
            IntStream.range(0, 4)
                .<Callable<Boolean>>mapToObj(
                    index -> () -> store.createObject(name, new byte[] {(byte) index}))
                .toList();

        List<Boolean> results =
            executor.invokeAll(creations).stream().map(Future::resultNow).toList();

        assertThat(results).containsOnlyOnce(true);
        byte[] winner = {(byte) results.indexOf(true)};
        assertThat(store.readObject(name, 10)).isEqualTo(winner);
        assertThat(store.createObject(name, winner)).isTrue();
      }
    }
    assertThat(store.listObjects("owner")).hasSize(getContestCount());
  }

  @Test
  void refusesANameOutsideTheStore() {
    for (String name : List.of("../a", "/a", "a//b", "")) {
      assertThatThrownBy(() -> getStore().putObject(name, new byte[1]))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  /** A store that cannot be reached must not look empty. */
  static void assertEveryCallFails(ObjectStore store, String expectedMessage) {
    List<ThrowingCallable> calls =
        List.of(
            () -> store.putObject("a", new byte[1]),
            () -> store.createObject("a", new byte[1]),
            () -> store.readObject("a", 1),
            () -> store.findSizeBytes("a"),
            () -> store.listObjects("a"));
    calls.forEach(call ->
        assertThatThrownBy(call)
            .isInstanceOf(IOException.class)
            .hasMessageContaining(expectedMessage));
  }
}
