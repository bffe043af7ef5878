package io.tierflow.cli;

import io.tierflow.node.config.NodeConfig;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a size as the node's settings do, or 0 without a unit. */
final class SizeConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    long byteCount = text.equals("0") ? 0 : NodeConfig.parseBytes(text);
    if (byteCount < 0) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512MiB or 10GiB");
    }
    return byteCount;
  }
}
