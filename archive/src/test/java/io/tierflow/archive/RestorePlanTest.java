package io.tierflow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.archive.store.DirectoryStore;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorePlanTest {
  @TempDir Path directory;

  @Test
  void stepKeepsOnlyTheMutationsAndThePartsOfDeletionsInItsSlots() throws IOException {
    MutationBatch.Builder log = MutationBatch.newBuilder();
    IntStream.of(9, 10, 19, 20, 30).forEach(slot -> log.addMutations(createPut(slot)));
    log.addMutations(createDeletion(5, 10)).addMutations(createDeletion(15, 35));
    BackupFiles files =
        new BackupRepository(new DirectoryStore(directory))
            .getBackup(new BackupId("20270101-000000", 1, 1));
    PartitionBackup.Builder partition =
        PartitionBackup.newBuilder()
            .setPartitionId(1)
            .addBase(StoredObject.newBuilder().setName("other-slots").setStart(20).setEnd(30))
            .addLog(files.writeObject("log", log.build(), 5, 36));
    partition
        .getDirectoryBuilder()
        .addEntriesBuilder()
        .getAssignmentBuilder()
        .setPartitionId(1)
        .setSlots(Slots.createRange(0, Slots.COUNT));

    RestorePlan plan =
        RestorePlan.create(
            BackupManifest.newBuilder().addPartitions(partition).build(),
            List.of(Slots.createRange(10, 20), Slots.createRange(30, 40)));

    assertThat(plan.steps()).hasSize(1);
    assertThat(plan.steps().getFirst().readMutations(files).getMutationsList())
        .containsExactly(
            createPut(10),
            createPut(19),
            createPut(30),
            createDeletion(15, 20),
            createDeletion(30, 35));
  }

  private static Mutation createPut(int slot) {
    return Mutation.newBuilder()
        .setKey(StorageKeys.getPrefix(slot))
        .setValue(ByteString.EMPTY)
        .build();
  }

  private static Mutation createDeletion(int start, int end) {
    return Mutation.newBuilder()
        .setKey(StorageKeys.getPrefix(start))
        .setRangeEnd(StorageKeys.getPrefix(end))
        .build();
  }
}
