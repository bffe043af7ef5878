package io.tierflow.cli;

import io.tierflow.archive.store.StoreLocations;
import picocli.CommandLine;

/** Makes a relative path absolute, since the nodes have other working directories. */
final class LocationConverter implements CommandLine.ITypeConverter<String> {
  static final String LABEL = "PATH_OR_URL";
  static final String DESCRIPTION =
      "A directory that all nodes share, or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME].";

  @Override
  public String convert(String value) {
    try {
      return StoreLocations.normalizeLocation(value);
    } catch (IllegalArgumentException invalid) {
      throw new CommandLine.TypeConversionException(invalid.getMessage());
    }
  }
}
