package io.tierflow.archive;

import java.io.IOException;

/** A read keeps failing while the store answers other calls. The file may still be intact. */
public final class UnreadableFileException extends IOException {
  UnreadableFileException(Exception cause) {
    super(ArchiveClient.describeFailure(cause), cause);
  }
}
