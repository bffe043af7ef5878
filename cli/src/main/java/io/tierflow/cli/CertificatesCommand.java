package io.tierflow.cli;

import static io.tierflow.cli.CertificateAuthority.encodePem;

import com.google.common.net.InetAddresses;
import io.tierflow.node.security.NodeSecurity;
import io.tierflow.node.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.util.IPAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "certificates",
    description =
        "Generates a CA, tokens and one security-dir per host. A later run keeps the CA and the tokens, and adds or renews hosts with the names that it finds.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the spec and the required options.
final class CertificatesCommand implements Callable<Integer> {
  private static final String CA_KEY_FILE_NAME = "ca.key";
  private static final String REMOVED_NAMES_FILE_NAME = "removed-names";
  private static final String HOST_NAME = "[A-Za-z0-9][A-Za-z0-9.-]{0,252}";
  private static final Pattern WILDCARD_LABEL = Pattern.compile("^\\*\\.");
  private static final int TOKEN_BYTES = 24;

  /** They let a command on the node's own machine use the default address. */
  private static final List<String> LOOPBACK_NAMES = List.of("localhost", "127.0.0.1");

  @Spec CommandSpec command;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "The output directory.")
  Path outputDirectory;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      required = true,
      description = "The advertised host of each node: a DNS name or an IP address.")
  List<String> hosts;

  @Option(
      names = "--extra-names",
      paramLabel = "HOST",
      split = ",",
      description =
          "Further names in every certificate, such as a load balancer's or '*.DOMAIN'. Later runs keep them.")
  List<String> extraNames = List.of();

  @Option(
      names = "--remove-names",
      paramLabel = "HOST",
      split = ",",
      description = "Names of an earlier --extra-names that the new certificates omit.")
  List<String> removedNames = List.of();

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "The validity of the nodes' certificates. Default: 825.")
  int validityDays = 825;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    LocalCommand.checkRange("--days", validityDays, 1, 3650);
    hosts.forEach(CertificatesCommand::checkHost);
    extraNames.forEach(name -> checkHost(WILDCARD_LABEL.matcher(name).replaceFirst("")));
    createPrivateDirectory(outputDirectory);
    CertificateAuthority authority = loadOrGenerateAuthority();
    for (Role role : Role.values()) {
      Path file = outputDirectory.resolve(role.getTokenFileName());
      if (!Files.exists(file)) {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        writePrivateFile(file, HexFormat.of().formatHex(token) + "\n");
      }
    }
    PrintWriter output = command.commandLine().getOut();
    List<String> knownHosts = listKnownHosts();
    if (!knownHosts.containsAll(hosts)) {
      checkTokensAreCurrent(knownHosts);
    }
    Set<String> inheritedNames = readExtraNames(knownHosts);
    removeNames(inheritedNames, updateRemovedNames());
    for (String host : hosts) {
      if (knownHosts.contains(host)) {
        writeNodeFiles(authority, host, readExtraNames(List.of(host)));
        output.printf(
            "Copy the files of %s into the security-dir of %s%n", writeRenewal(host), host);
      } else {
        writeNodeFiles(authority, host, inheritedNames);
        output.printf("Copy %s to %s as its security-dir%n", getNodeDirectory(host), host);
      }
    }
    output.printf(
        "Clients require %s and a token file from %s. Keep %s off the nodes%n",
        NodeSecurity.CA_FILE_NAME, outputDirectory, CA_KEY_FILE_NAME);
    return 0;
  }

  private CertificateAuthority loadOrGenerateAuthority()
      throws IOException, GeneralSecurityException {
    Path certificateFile = outputDirectory.resolve(NodeSecurity.CA_FILE_NAME);
    Path keyFile = outputDirectory.resolve(CA_KEY_FILE_NAME);
    if (Files.exists(certificateFile) || Files.exists(keyFile)) {
      return new CertificateAuthority(
          NodeSecurity.readCertificate(certificateFile),
          CertificateAuthority.readPrivateKey(keyFile));
    }
    CertificateAuthority authority = CertificateAuthority.generateAuthority();
    writePrivateFile(keyFile, encodePem("PRIVATE KEY", authority.key().getEncoded()));
    Files.writeString(
        certificateFile, encodePem("CERTIFICATE", authority.certificate().getEncoded()));
    return authority;
  }

  private Path getNodeDirectory(String host) {
    return outputDirectory.resolve("nodes").resolve(host);
  }

  /** Returns the hosts that an earlier run has given a certificate. */
  private List<String> listKnownHosts() throws IOException {
    Path nodesDirectory = outputDirectory.resolve("nodes");
    createPrivateDirectory(nodesDirectory);
    try (Stream<Path> directories = Files.list(nodesDirectory)) {
      return directories
          .filter(directory -> Files.exists(directory.resolve(NodeSecurity.CERTIFICATE_FILE_NAME)))
          .map(directory -> directory.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  /** Returns the names in the certificates of {@code knownHosts} besides each host's own. */
  private Set<String> readExtraNames(List<String> knownHosts)
      throws IOException, GeneralSecurityException {
    Set<String> extra = new LinkedHashSet<>();
    for (String host : knownHosts) {
      Path file = getNodeDirectory(host).resolve(NodeSecurity.CERTIFICATE_FILE_NAME);
      // The first name is the host's own, though an IP address may have another notation.
      NodeSecurity.readCertificate(file).getSubjectAlternativeNames().stream()
          .skip(1)
          .forEach(name -> extra.add(name.get(1).toString()));
    }
    return extra;
  }

  /** Returns the names that all runs have removed. A former host's certificate still has them. */
  private Set<String> updateRemovedNames() throws IOException {
    Path file = outputDirectory.resolve(REMOVED_NAMES_FILE_NAME);
    Set<String> names = new LinkedHashSet<>(removedNames);
    if (Files.exists(file)) {
      names.addAll(Files.readAllLines(file));
    }
    removeNames(names, extraNames);
    writePrivateFile(file, String.join("\n", names));
    return names;
  }

  private static void removeNames(Collection<String> names, Collection<String> removed) {
    List<String> normalized = removed.stream().map(CertificatesCommand::normalizeName).toList();
    names.removeIf(name -> normalized.contains(normalizeName(name)));
  }

  private static String normalizeName(String name) {
    return InetAddresses.isInetAddress(name)
        ? InetAddresses.forString(name).getHostAddress()
        : name.toLowerCase(Locale.ROOT);
  }

  /** A new host gets the shared tokens, which must not be older than those of another host. */
  private void checkTokensAreCurrent(List<String> knownHosts) throws IOException {
    for (String host : knownHosts) {
      for (Role role : Role.values()) {
        Path nodeFile = getNodeDirectory(host).resolve(role.getTokenFileName());
        Path sharedFile = outputDirectory.resolve(role.getTokenFileName());
        if (isEditedAfter(nodeFile, sharedFile)) {
          throw new CommandException(
              "%s was changed after %s, which a new host would get. Make them equal first"
                  .formatted(nodeFile, sharedFile));
        }
      }
    }
  }

  /** A renewal has no token, so copying it cannot undo a replacement on the node. */
  private Path writeRenewal(String host) throws IOException {
    Path directory = outputDirectory.resolve("renewals").resolve(host);
    createPrivateDirectory(directory);
    for (String name : List.of(NodeSecurity.KEY_FILE_NAME, NodeSecurity.CERTIFICATE_FILE_NAME)) {
      writePrivateFile(
          directory.resolve(name), Files.readString(getNodeDirectory(host).resolve(name)));
    }
    return directory;
  }

  private void writeNodeFiles(CertificateAuthority authority, String host, Set<String> earlierNames)
      throws IOException, GeneralSecurityException {
    Path directory = getNodeDirectory(host);
    createPrivateDirectory(directory);
    KeyPair keys = CertificateAuthority.generateKeyPair();
    List<String> keptNames = new ArrayList<>(earlierNames);
    removeNames(keptNames, removedNames);
    List<String> names =
        Stream.of(List.of(host), LOOPBACK_NAMES, keptNames, extraNames)
            .flatMap(Collection::stream)
            .distinct()
            .toList();
    X509Certificate certificate =
        authority.issueNodeCertificate(keys.getPublic(), names, Duration.ofDays(validityDays));
    writePrivateFile(
        directory.resolve(NodeSecurity.KEY_FILE_NAME),
        encodePem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    writePrivateFile(
        directory.resolve(NodeSecurity.CERTIFICATE_FILE_NAME),
        encodePem("CERTIFICATE", certificate.getEncoded()));
    copySharedFile(NodeSecurity.CA_FILE_NAME, directory);
    for (Role role : Role.values()) {
      copySharedFile(role.getTokenFileName(), directory);
    }
  }

  private void copySharedFile(String name, Path directory) throws IOException {
    Path sharedFile = outputDirectory.resolve(name);
    if (!isEditedAfter(directory.resolve(name), sharedFile)) {
      writePrivateFile(directory.resolve(name), Files.readString(sharedFile));
    }
  }

  private static boolean isEditedAfter(Path nodeFile, Path sharedFile) throws IOException {
    return Files.exists(nodeFile)
        && Files.mismatch(nodeFile, sharedFile) >= 0
        && Files.getLastModifiedTime(nodeFile).compareTo(Files.getLastModifiedTime(sharedFile)) > 0;
  }

  private static void checkHost(String host) {
    if (!IPAddress.isValid(host) && !host.matches(HOST_NAME)) {
      throw new CommandException(
          "A host must be a DNS name or an IP address without a port, but is '" + host + "'");
    }
  }

  private static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** A temporary file has the mode 0600 from its creation on. */
  private static void writePrivateFile(Path file, String content) throws IOException {
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
    Files.move(Files.writeString(temporaryFile, content), file, StandardCopyOption.ATOMIC_MOVE);
  }
}
