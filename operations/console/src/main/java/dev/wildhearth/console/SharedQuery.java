package dev.wildhearth.console;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Shares a query in progress, and then its result for {@code maxAge}, so that more viewers add no load. */
final class SharedQuery<T> {
    private final AsyncLoadingCache<Boolean, T> cache;

    SharedQuery(Duration maxAge, Callable<T> blockingQuery) {
        cache = Caffeine.newBuilder()
                .expireAfterWrite(maxAge)
                .executor(Thread::startVirtualThread)
                .buildAsync((Boolean _) -> blockingQuery.call());
    }

    CompletableFuture<T> fetchResult() {
        return cache.get(true);
    }
}
