package io.tierflow.archive.store;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Objects that fit in memory. A name is a relative path of lower-case letters, digits and hyphens.
 * A write is atomic, and durable when it returns. All methods block, and are thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
  /** Replaces any object of that name. */
  void putObject(String name, byte[] content) throws IOException;

  /**
   * Writes the object unless one with that name exists, and returns whether the store now has
   * {@code content}. Of concurrent calls with different contents, exactly one returns true. A call
   * may be repeated.
   */
  boolean createObject(String name, byte[] content) throws IOException;

  /** Returns up to {@code maxBytes} from the start of the object, or null if it does not exist. */
  byte @Nullable [] readObject(String name, int maxBytes) throws IOException;

  OptionalLong findSizeBytes(String name) throws IOException;

  /** Returns the sorted names of all objects below {@code directory}. */
  List<String> listObjects(String directory) throws IOException;

  /** Does nothing if the object does not exist. */
  void deleteObject(String name) throws IOException;

  /** Deletes all objects below {@code directory}, and what interrupted writes have left there. */
  default void deleteDirectory(String directory) throws IOException {
    for (String name : listObjects(directory)) {
      deleteObject(name);
    }
  }

  /** Prepares the store for its first write. */
  default void createRoot() throws IOException {}

  /** Returns the path or URL by which an operator finds the object. */
  String getLocation(String name);

  @Override
  void close();

  /**
   * Whether the location can show an empty mount point for one call, and the store for the next.
   */
  default boolean canBeUnmounted() {
    return true;
  }
}
