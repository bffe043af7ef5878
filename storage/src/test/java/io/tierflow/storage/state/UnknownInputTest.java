package io.tierflow.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** What the state store does not recognize must neither delete data nor count as damage. */
class UnknownInputTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  @TempDir Path directory;

  @Test
  void appliesBothFormsOfDeleteAndRefusesAnUnknownOperation() {
    Mutation put = Mutation.newBuilder().setKey(KEY).setValue(KEY).build();
    Mutation level1Delete = Mutation.newBuilder().setKey(KEY).build();
    UnknownFieldSet unknownOperation =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    try (RocksStateStorage storage =
        RocksStateStorage.create(directory, new StateSettings(16 << 20, 1, 0))) {
      KeyValueStore store = storage.openStore(1);
      for (Mutation delete : List.of(level1Delete, Mutations.createDelete(KEY))) {
        writeMutations(store, put, delete);
        assertThat(store.get(KEY)).isNull();
      }
      writeMutations(store, put);

      Mutation unknown = level1Delete.toBuilder().setUnknownFields(unknownOperation).build();
      assertThatThrownBy(() -> writeMutations(store, unknown))
          .isInstanceOf(UnknownFormatException.class);
      assertThat(store.get(KEY)).isEqualTo(KEY);
    }
  }

  @Test
  void onlyAMissingDataFileIsDamage() {
    assertThat(findDamageOfMissingFile("flush.tmp")).isNull();
    assertThat(findDamageOfMissingFile("000012.sst")).contains("000012.sst is missing");
  }

  private String findDamageOfMissingFile(String name) {
    String message =
        "While open a file: %s/%s: No such file or directory".formatted(directory, name);
    return RocksFailures.findDamage(
        new RocksDBException(
            message, new Status(Status.Code.IOError, Status.SubCode.None, message)),
        List.of(directory.resolve("000012.sst")));
  }

  private static void writeMutations(KeyValueStore store, Mutation... mutations) {
    store.write(List.of(MutationBatch.newBuilder().addAllMutations(List.of(mutations)).build()));
  }
}
