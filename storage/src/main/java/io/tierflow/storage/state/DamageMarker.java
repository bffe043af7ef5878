package io.tierflow.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.disk.DiskFileStore;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether one store is damaged. Opening reads few blocks, so a file preserves the finding for the
 * next start. Thread-safe.
 */
final class DamageMarker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageMarker.class);

  private final Path directory;
  private final StoreName name;
  private volatile @Nullable String description;
  private @Nullable Consumer<StoreDamage> listener;

  DamageMarker(Path directory, StoreName name) {
    this.directory = directory;
    this.name = name;
    if (directory.resolve(name.getMarkerFile()).toFile().exists()) {
      description = DiskFileStore.readText(directory.resolve(name.getMarkerFile()));
    }
  }

  @Nullable String getDescription() {
    return description;
  }

  int getGroupId() {
    return name.groupId();
  }

  synchronized void setListener(Consumer<StoreDamage> newListener) {
    listener = newListener;
    if (description != null) {
      newListener.accept(new StoreDamage(description, false));
    }
  }

  /**
   * Increments {@code damageCount} on the first finding.
   *
   * @throws DamagedDiskException if a read has failed and no listener can discard its result
   */
  synchronized void reportDamage(StoreDamage damage, AtomicLong damageCount) {
    if (description == null) {
      damageCount.incrementAndGet();
      LOG.error("The state of group {} is damaged: {}", name.groupId(), damage.description());
      description = damage.description();
      writeFile(damage.description());
    }
    if (listener != null) {
      listener.accept(damage);
    } else if (damage.hasFailedRead()) {
      throw new DamagedDiskException(damage.description());
    }
  }

  private void writeFile(String text) {
    try {
      FileStore files = new DiskFileStore(directory);
      try (FileStore.File file = files.openFile(name.getMarkerFile())) {
        file.write(0, UTF_8.encode(text));
        file.sync();
      }
      files.syncDirectory();
    } catch (UncheckedIOException e) {
      LOG.warn("After a restart, that damage must be found again: {}", e.getMessage());
    }
  }

  /** Call after the store was dropped. */
  synchronized void deleteFile() {
    if (description != null) {
      FileStore files = new DiskFileStore(directory);
      files.deleteFile(name.getMarkerFile());
      files.syncDirectory();
    }
  }
}
