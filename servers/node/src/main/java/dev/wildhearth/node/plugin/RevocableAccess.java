package dev.wildhearth.node.plugin;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Passes a rule's calls to the engine until it is revoked. A rule that has timed out may continue on its thread at any
 * time, and must then not touch the cache, which the event loop is using again.
 */
final class RevocableAccess {
    private final class Handler implements InvocationHandler {
        private final Object target;

        Handler(Object target) {
            this.target = target;
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.isDefault()) {
                // It may call an argument that the rule implements, which must not run under the lock.
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            if (method.getName().equals("equals")) {
                return arguments[0] instanceof Proxy other
                        && Proxy.getInvocationHandler(other) instanceof Handler handler
                        && target.equals(handler.target);
            }
            return wrapResult(invokeTarget(target, method, arguments));
        }
    }

    private boolean isRevoked;

    <T> T wrapTarget(Class<T> type, Object target) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, new Handler(target)));
    }

    /** Waits for a call that is in progress. Those are short, because they run no code of the rule. */
    synchronized void revokeAccess() {
        isRevoked = true;
    }

    private synchronized @Nullable Object invokeTarget(Object target, Method method, Object[] arguments)
            throws Throwable {
        if (isRevoked) {
            throw new IllegalStateException("transaction has ended");
        }
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private @Nullable Object wrapResult(@Nullable Object result) {
        return switch (result) {
            case Inventory inventory -> wrapTarget(Inventory.class, inventory);
            case NamedRecord namedRecord -> wrapTarget(NamedRecord.class, namedRecord);
            case CustomData data -> wrapTarget(CustomData.class, data);
            case Entity entity -> wrapTarget(Entity.class, entity);
            case List<?> list
            when !list.isEmpty() && list.getFirst() instanceof Entity ->
                list.stream().map(this::wrapResult).toList();
            case Optional<?> optional -> optional.map(this::wrapResult);
            case null, default -> result;
        };
    }
}
