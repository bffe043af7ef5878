package io.tierflow.bpmn.index;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What the indexes in the stored state of one process refer to. It is fixed at deployment and
 * stored with the resource, so no later compiler or FEEL library changes their meaning.
 *
 * @param elementIds the BPMN id at each element index. Elements that share an id, such as a
 *     multi-instance body and its activity, take that id's indexes in document order.
 * @param variableNames the name at each variable index. Any other variable is stored with its name,
 *     so a missing or surplus name affects only the cost of storage.
 */
public record IndexTable(String processId, List<String> elementIds, List<String> variableNames) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns the stored form of a resource's tables: a JSON array of these records. */
  public static byte[] encodeTables(List<IndexTable> tables) {
    try {
      return MAPPER.writeValueAsBytes(tables);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the result of {@link #encodeTables}. An unknown property is an error. */
  public static List<IndexTable> decodeTables(byte[] encoded) {
    try {
      return List.of(MAPPER.readValue(encoded, IndexTable[].class));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "The index tables of " + encoded.length + " bytes cannot be read", e);
    }
  }
}
