package io.tierflow.engine.state.instance;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.CompletionRecord;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The fields of an {@link Instance} that precede its elements, and their encoding. */
public class InstanceHeader {
  private final RecordSection storedAttributes;

  /** A builder once they may differ from {@link #storedAttributes}. */
  private InstanceAttributesOrBuilder attributes;

  /** See {@link InstanceClock}. */
  long logicalMillis;

  private int historyLevel;
  private RecordSection storedCompletions = RecordSection.EMPTY;

  /** Null until they are decoded. */
  private @Nullable List<CompletionRecord> completions;

  /** How many of the keys that follow the current block's first have been given to jobs. */
  int usedBlockKeyCount;

  private Set<Long> changedScopeKeys = Set.of();

  InstanceHeader(RecordReader reader) {
    this.usedBlockKeyCount = reader.readInt();
    this.storedAttributes = reader.readSection();
    this.attributes =
        storedAttributes.isEmpty()
            ? InstanceAttributes.getDefaultInstance()
            : Records.parseRecord(InstanceAttributes.parser(), storedAttributes.asByteString());
    if (reader.getVersion() >= 4) {
      this.logicalMillis = reader.readLong();
      this.historyLevel = reader.readInt();
      this.storedCompletions = reader.readSection();
    } else {
      upgradeAttributes(reader.getVersion());
    }
  }

  /** Returns the attributes for reading. The result may not reflect later edits. */
  public final InstanceAttributesOrBuilder getAttributes() {
    return attributes;
  }

  /** Makes the transaction serialize the attributes, which an ordinary message must not need. */
  public final InstanceAttributes.Builder editAttributes() {
    if (attributes instanceof InstanceAttributes unchanged) {
      attributes = unchanged.toBuilder();
    }
    return (InstanceAttributes.Builder) attributes;
  }

  /** Returns the number of a history level, which is 0 until the instance's first snapshot. */
  public final int getHistoryLevel() {
    return historyLevel;
  }

  public final void setHistoryLevel(int level) {
    historyLevel = level;
  }

  /** Returns a mutable list of the request records of job completions. */
  public final List<CompletionRecord> getCompletions() {
    if (completions == null) {
      completions = InlineCompletions.decodeRecords(storedCompletions);
    }
    return completions;
  }

  final void removeExpiredCompletions(long nowMillis) {
    if (completions != null || InlineCompletions.hasExpiredRecord(storedCompletions, nowMillis)) {
      getCompletions().removeIf(completion -> completion.getExpiryMillis() <= nowMillis);
    }
  }

  final void encodeHeader(RecordWriter writer) {
    writer.writeLong(usedBlockKeyCount);
    if (writer.getVersion() < 4) {
      editAttributes()
          .setLogicalMillis(logicalMillis)
          .setHistoryLevel(historyLevel)
          .addAllCompletions(getCompletions());
    }
    if (attributes instanceof InstanceAttributes.Builder edited) {
      writer.writeMessage(edited.build());
    } else {
      writer.writeSection(storedAttributes);
    }
    if (writer.getVersion() < 4) {
      return;
    }
    writer.writeLong(logicalMillis);
    writer.writeLong(historyLevel);
    if (completions == null) {
      writer.writeSection(storedCompletions);
    } else {
      InlineCompletions.writeSection(completions, writer);
    }
  }

  /** Takes the fields out of the attributes that are no longer stored there. */
  private void upgradeAttributes(int version) {
    InstanceAttributes.Builder upgraded = editAttributes();
    if (version < 3 && upgraded.getStoreResult()) {
      // Versions 1 and 2 do not record whether the creation had an idempotency key.
      upgraded.setHasIdempotentResult(true);
    }
    Version3TimeMigration.migrateAttributes(upgraded);
    logicalMillis = upgraded.getLogicalMillis();
    historyLevel = upgraded.getHistoryLevel();
    completions = new ArrayList<>(upgraded.getCompletionsList());
    upgraded.clearLogicalMillis().clearHistoryLevel().clearCompletions();
  }

  void recordScopeChange(Element scope) {
    if (getAttributes().getMayHaveTrialTimer()) {
      changedScopeKeys = changedScopeKeys.isEmpty() ? new HashSet<>() : changedScopeKeys;
      changedScopeKeys.add(scope.getKey());
    }
  }

  /** Returns the scopes whose variables or tokens have changed, if a timer may have a trial. */
  public Set<Long> takeChangedScopeKeys() {
    Set<Long> keys = changedScopeKeys;
    changedScopeKeys = Set.of();
    return keys;
  }
}
