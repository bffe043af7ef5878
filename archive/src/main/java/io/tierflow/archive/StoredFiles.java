package io.tierflow.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.archive.schema.Chunk;
import io.tierflow.archive.schema.StoredFile;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.Deployments;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;

/**
 * Stores files as chunks that are named after their digests. A file that an earlier or interrupted
 * backup has stored therefore costs no upload, and no write needs more memory than one chunk.
 */
public final class StoredFiles {
  static final int MAX_CHUNK_BYTES = 16 << 20;

  private final ObjectStore store;

  public StoredFiles(ObjectStore store) {
    this.store = store;
  }

  /** Reads {@code content} to its end. */
  public StoredFile uploadFile(String name, InputStream content) throws IOException {
    StoredFile.Builder file = StoredFile.newBuilder().setName(name);
    for (byte[] bytes = content.readNBytes(MAX_CHUNK_BYTES);
        bytes.length > 0;
        bytes = content.readNBytes(MAX_CHUNK_BYTES)) {
      Chunk chunk =
          Chunk.newBuilder().setSha256(computeDigest(bytes)).setSizeBytes(bytes.length).build();
      if (!hasChunk(chunk)) {
        store.putObject(getObjectName(chunk), bytes);
      }
      file.addChunks(chunk);
    }
    return file.build();
  }

  /** Writes only verified chunks to {@code output}. */
  public void downloadFile(StoredFile file, OutputStream output) throws IOException {
    for (Chunk chunk : file.getChunksList()) {
      byte[] bytes = store.readObject(getObjectName(chunk), MAX_CHUNK_BYTES + 1);
      if (bytes == null || !computeDigest(bytes).equals(chunk.getSha256())) {
        throw createFailure(file, chunk, bytes == null ? "is missing" : "is damaged");
      }
      output.write(bytes);
    }
  }

  /** Checks the names and sizes of the chunks, and not their contents. */
  void requirePresent(StoredFile file) throws IOException {
    for (Chunk chunk : file.getChunksList()) {
      if (!hasChunk(chunk)) {
        throw createFailure(file, chunk, "is missing or truncated");
      }
    }
  }

  private boolean hasChunk(Chunk chunk) throws IOException {
    return store.findSizeBytes(getObjectName(chunk)).orElse(-1) == chunk.getSizeBytes();
  }

  private InvalidBackupException createFailure(StoredFile file, Chunk chunk, String problem) {
    return new InvalidBackupException(
        store.getLocation(getObjectName(chunk)),
        "%s. It is a part of '%s'".formatted(problem, file.getName()));
  }

  /** The first two digits spread the chunks over directories. */
  private static String getObjectName(Chunk chunk) {
    String digest = HexFormat.of().formatHex(chunk.getSha256().toByteArray());
    return "chunks/" + digest.substring(0, 2) + "/" + digest;
  }

  private static ByteString computeDigest(byte[] bytes) {
    return Deployments.computeDigest(UnsafeByteOperations.unsafeWrap(bytes));
  }
}
