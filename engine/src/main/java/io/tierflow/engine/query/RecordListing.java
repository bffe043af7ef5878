package io.tierflow.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.ListedRecords;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Lists one page of incidents or user tasks, of all instances or of one. */
public final class RecordListing {
  private static final int MAX_SLOTS_PER_SCAN = 1_024;
  private static final int RECORDS_PER_SCAN = 4_096;

  /** The records of a larger instance are found by a scan of its slot. */
  private static final int MAX_VISITED_ELEMENTS = 64;

  /** A page ends early at this size, and the gateway asks for the rest. */
  private static final int MAX_PAGE_BYTES = Limits.MAX_PAYLOAD_BYTES;

  private final EngineHost host;
  private final SearchCall call;
  private final RecordKind kind;
  private final ListRecords query;
  private final int limit;
  private final Page.Builder page = Page.newBuilder();
  private final BitSet skippedSlots = new BitSet();

  /** A full slot or a marker discards the rest of a scan, so this is twice what the last used. */
  private int maxSlotCount = MAX_SLOTS_PER_SCAN;

  private int pageBytes;

  public RecordListing(SearchCall call) {
    this.call = call;
    host = call.host();
    Request request = call.request();
    kind = request.hasListIncidents() ? RecordKind.INCIDENT : RecordKind.USER_TASK;
    query = request.hasListIncidents() ? request.getListIncidents() : request.getListUserTasks();
    limit = SearchCall.clampLimit(query.getLimit());
  }

  /** Returns null if the response follows a scan. */
  public @Nullable Response startListing(TransactionContext execution) {
    if (query.getInstanceKey() != 0) {
      Element process = execution.getState().findLiveElement(query.getInstanceKey());
      if (process == null || !process.isProcess()) {
        return createResponse();
      }
      if (process.getInstance().getElementCount() <= MAX_VISITED_ELEMENTS) {
        readRecords(execution, process);
        return createResponse();
      }
    }
    long startKey =
        Math.max(query.getStartKey(), Keys.createKey(execution.getTransaction().getSlot(), 0));
    execution.getTransaction().runAfterSuccess(() -> scanRecords(startKey));
    return null;
  }

  private void readRecords(TransactionContext execution, Element process) {
    NavigableSet<Long> keys = new TreeSet<>();
    collectKeys(process, keys);
    keys.forEach(key -> execution.getTransaction().prefetchKey(kind.createKey(key)));
    for (long key : keys.tailSet(query.getStartKey())) {
      if (getRemainingCount() == 0) {
        page.setNextKey(key);
        break;
      }
      addRecord(requireNonNull(execution.getTransaction().get(kind.createKey(key))), false);
    }
  }

  /** A called instance has its own records. */
  private void collectKeys(Element element, NavigableSet<Long> keys) {
    if (kind == RecordKind.INCIDENT && element.getDetails().getIncidentKey() != 0) {
      keys.add(element.getDetails().getIncidentKey());
    } else if (kind == RecordKind.USER_TASK && element.getDetails().getUserTask()) {
      keys.add(element.getKey());
    }
    element.listLiveChildren(MAX_VISITED_ELEMENTS).stream()
        .filter(child -> !child.isProcess())
        .forEach(child -> collectKeys(child, keys));
  }

  /** Scans owned slots from {@code startKey} until the page is full. */
  private void scanRecords(long startKey) {
    int firstSlot = Keys.getSlot(startKey);
    if (query.getInstanceKey() != 0 && call.tryRefuseMovedSlot()) {
      return;
    }
    // A scan that continues within a slot has met a full slot or a marker, and reads it alone.
    boolean isWithinSlot = Keys.getCounter(startKey) != 0;
    List<Integer> slots = selectSlots(firstSlot, isWithinSlot ? firstSlot + 1 : Slots.COUNT);
    List<KeyRange> ranges = new ArrayList<>();
    for (int slot : slots) {
      ByteString start = kind.createKey(Math.max(startKey, Keys.createKey(slot, 0)));
      ranges.add(new KeyRange(start, kind.startKey(slot).buildRange().end()));
    }
    if (ranges.isEmpty() || getRemainingCount() == 0) {
      page.setNextKey(startKey);
      sendPage();
      return;
    }
    int pageSize =
        query.getInstanceKey() == 0
            ? Math.min(getRemainingCount(), RECORDS_PER_SCAN / ranges.size())
            : SearchCall.MAX_LIMIT;
    if (isWithinSlot) {
      scanWithMarkers(startKey, ranges.getFirst(), pageSize);
    } else {
      call.scanRanges(
          ranges, pageSize, results -> addResults(startKey, slots, pageSize, results, false));
    }
  }

  private List<Integer> selectSlots(int firstSlot, int endSlot) {
    List<Integer> slots = new ArrayList<>();
    for (int slot = firstSlot; slot < endSlot && slots.size() < maxSlotCount; slot++) {
      if (host.ownsSlot(slot)) {
        slots.add(slot);
      } else if (!query.getSkipsUnownedSlots()) {
        break;
      }
    }
    return slots;
  }

  private void sendPage() {
    call.sendPage(page.setSkippedSlots(ByteString.copyFrom(skippedSlots.toByteArray())));
  }

  /** Reads all {@linkplain ListedRecords markers} of a slot in the same scan as its records. */
  private void scanWithMarkers(long startKey, KeyRange records, int pageSize) {
    call.scanRanges(
        List.of(ListedRecords.getMarkerRange(kind, Keys.getSlot(startKey)), records),
        pageSize,
        results -> {
          List<KeyValue> markers = results.getFirst();
          if (markers.size() == pageSize) {
            scanWithMarkers(startKey, records, 2 * pageSize);
            return;
          }
          for (KeyValue marker : markers) {
            page.addUnconfirmedHitsBuilder()
                .setKey(KeyBuilder.readLastLong(marker.key()))
                .setIsUnsettled(ListedRecords.isStepMarker(kind, marker.key()));
          }
          addResults(
              startKey,
              List.of(Keys.getSlot(startKey)),
              pageSize,
              List.of(results.getLast()),
              !markers.isEmpty());
        });
  }

  private void addResults(
      long startKey,
      List<Integer> slots,
      int pageSize,
      List<List<KeyValue>> results,
      boolean hasMarkers) {
    int slot = Keys.getSlot(startKey);
    for (int slotIndex = 0; slotIndex < results.size(); slotIndex++) {
      List<KeyValue> entries = results.get(slotIndex);
      skippedSlots.set(slot, slots.get(slotIndex));
      slot = slots.get(slotIndex);
      if (Keys.getCounter(startKey) == 0) {
        maxSlotCount = Math.min(MAX_SLOTS_PER_SCAN, 2 * (slotIndex + 1));
      }
      if (!host.ownsSlot(slot)) {
        scanRecords(Math.max(startKey, Keys.createKey(slot, 0)));
        return;
      }
      // Only a marker has no value.
      if (!entries.isEmpty() && entries.getFirst().value().isEmpty()) {
        scanMarkedSlot(slot);
        return;
      }
      for (int index = 0; index < entries.size(); index++) {
        addRecord(entries.get(index).value(), hasMarkers);
        if (getRemainingCount() == 0 || index == pageSize - 1) {
          scanRecords(KeyBuilder.readLastLong(entries.get(index).key()) + 1);
          return;
        }
      }
      slot++;
    }
    if (slot == Slots.COUNT || query.getInstanceKey() != 0) {
      sendPage();
    } else {
      scanRecords(Keys.createKey(slot, 0));
    }
  }

  /** Skipped slots may fill the list, which must then not wait for a marker in {@code slot}. */
  private void scanMarkedSlot(int slot) {
    if (skippedSlots.isEmpty()) {
      scanRecords(Keys.createKey(slot, 1));
    } else {
      page.setNextKey(Keys.createKey(slot, 0));
      sendPage();
    }
  }

  private void addRecord(ByteString record, boolean needsConfirmation) {
    if (kind == RecordKind.INCIDENT) {
      IncidentView incident =
          Incidents.describeIncident(Records.parseRecord(IncidentRecord.parser(), record));
      if (isSelected(incident.getInstanceKey())) {
        page.addIncidents(
            query.getOmitsDetails()
                ? IncidentView.newBuilder()
                    .setIncidentKey(incident.getIncidentKey())
                    .setInstanceKey(incident.getInstanceKey())
                    .build()
                : incident);
        pageBytes += record.size();
        addHit(needsConfirmation, incident.getElementInstanceKey(), incident.getIncidentKey());
      }
    } else {
      UserTaskView task = Records.parseRecord(UserTaskView.parser(), record);
      if (isSelected(task.getInstanceKey())
          && !(query.getSkipsTransitions() && task.getTransitionValue() != 0)) {
        page.addUserTasks(
            query.getOmitsDetails()
                ? UserTaskView.newBuilder()
                    .setUserTaskKey(task.getUserTaskKey())
                    .setInstanceKey(task.getInstanceKey())
                    .build()
                : task);
        pageBytes += record.size();
        addHit(needsConfirmation, task.getElementInstanceKey(), 0);
        if (!task.hasProperties() && !query.getOmitsDetails()) {
          page.addUnconfirmedHitsBuilder().setKey(task.getUserTaskKey()).setReadsAttributes(true);
        }
      }
    }
  }

  private void addHit(boolean isNeeded, long elementKey, long incidentKey) {
    if (isNeeded) {
      page.addUnconfirmedHitsBuilder().setKey(elementKey).setIncidentKey(incidentKey);
    }
  }

  private boolean isSelected(long instanceKey) {
    return query.getInstanceKey() == 0 || query.getInstanceKey() == instanceKey;
  }

  private int getRemainingCount() {
    return pageBytes >= MAX_PAGE_BYTES
        ? 0
        : limit - page.getIncidentsCount() - page.getUserTasksCount();
  }

  private Response createResponse() {
    return Response.newBuilder().setPage(page).build();
  }
}
