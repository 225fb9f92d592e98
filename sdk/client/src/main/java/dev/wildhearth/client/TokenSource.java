package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Gets tokens from the application, and waits for the replacement of one that has expired. */
final class TokenSource {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Scheduler scheduler;
    private final Supplier<String> supplier;
    private String lastToken = "";

    TokenSource(Scheduler scheduler, Supplier<String> supplier) {
        this.scheduler = scheduler;
        this.supplier = supplier;
    }

    /** Throws what the application's supplier throws. */
    String fetchToken() {
        lastToken = requireNonNull(supplier.get(), "token");
        return lastToken;
    }

    /** Runs {@code onReplaced} once the supplier returns another token than the last one, unless it is cancelled. */
    void waitForNewToken(BooleanSupplier isCancelled, Runnable onReplaced) {
        scheduler.schedule(POLL_INTERVAL, () -> {
            if (isCancelled.getAsBoolean()) {
                return;
            }
            if (hasNewToken()) {
                onReplaced.run();
            } else {
                waitForNewToken(isCancelled, onReplaced);
            }
        });
    }

    /** Returns the supplier's token, unless it fails. */
    Optional<String> tryFetchToken() {
        try {
            return Optional.of(fetchToken());
        } catch (Throwable failure) {
            scheduler.reportCallbackFailure(failure);
            return Optional.empty();
        }
    }

    private boolean hasNewToken() {
        String expiredToken = lastToken;
        return tryFetchToken().filter(token -> !token.equals(expiredToken)).isPresent();
    }
}
