package io.tierflow.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Shows which tokens the dialling node has, before its {@link ProcessIdentity}.
 *
 * @param digests for each token, the HMAC of the sender's certificate. It is therefore useless
 *     without that certificate's private key
 */
record TokenProof(List<ByteString> digests) {
  static final TokenProof EMPTY = new TokenProof(List.of());

  private static final String ALGORITHM = "HmacSHA256";
  private static final int DIGEST_BYTES = 32;
  private static final int MAX_DIGEST_COUNT = 256;
  static final int MAX_BYTES = MAX_DIGEST_COUNT * DIGEST_BYTES;

  static TokenProof createProof(List<ByteString> tokens, Certificate certificate) {
    return new TokenProof(
        tokens.stream()
            .limit(MAX_DIGEST_COUNT)
            .map(token -> ByteString.copyFrom(computeDigest(token, certificate)))
            .toList());
  }

  /** Returns whether the holder of {@code certificate} has one of {@code tokens}. */
  boolean provesAnyToken(List<ByteString> tokens, Certificate certificate) {
    return tokens.stream()
        .map(token -> computeDigest(token, certificate))
        .anyMatch(this::containsDigest);
  }

  private boolean containsDigest(byte[] expected) {
    return digests.stream()
        .anyMatch(digest -> MessageDigest.isEqual(expected, digest.toByteArray()));
  }

  void writeFrame(ByteBuf target) {
    FrameType.TOKEN_PROOF.writeHeader(target, digests.size() * DIGEST_BYTES);
    digests.forEach(digest -> target.writeBytes(digest.toByteArray()));
  }

  static TokenProof decodePayload(ByteBuf payload) {
    List<ByteString> digests = new ArrayList<>();
    while (payload.readableBytes() >= DIGEST_BYTES) {
      digests.add(ByteString.copyFrom(payload.readSlice(DIGEST_BYTES).nioBuffer()));
    }
    return new TokenProof(digests);
  }

  private static byte[] computeDigest(ByteString token, Certificate certificate) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(token.toByteArray(), ALGORITHM));
      return mac.doFinal(certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot compute the " + ALGORITHM + " of a certificate", e);
    }
  }
}
