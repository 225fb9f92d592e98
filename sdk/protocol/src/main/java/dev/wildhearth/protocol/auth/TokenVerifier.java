package dev.wildhearth.protocol.auth;

/** Authenticates players. Implementations are thread-safe and may block. */
@FunctionalInterface
public interface TokenVerifier {
    PlayerIdentity verifyToken(String token) throws InvalidTokenException;
}
