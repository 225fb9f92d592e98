package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;

/** Replaces one method of an object, so that a test can break a rule without a switch in production code. */
public final class Proxies {
    /** Runs instead of the replaced method. */
    public interface Replacement {
        Object invokeMethod(Object[] arguments) throws Exception;
    }

    private Proxies() {}

    public static NodeContext replaceDevices(NodeContext node, Network network, Disk disk) {
        return new NodeContext(
                node.nodeId(),
                node.loop(),
                network,
                node.topology(),
                disk,
                node.random(),
                node.metrics(),
                node.slowNodes());
    }

    public static <T> T replaceMethod(Class<T> type, T target, String methodName, Replacement replacement) {
        assertThat(type.getMethods()).anyMatch(method -> method.getName().equals(methodName));
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(methodName)
                                ? replacement.invokeMethod(arguments)
                                : method.invoke(target, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    public static <T> T replaceVoidMethod(Class<T> type, T target, String methodName, Consumer<Object[]> replacement) {
        return replaceMethod(type, target, methodName, arguments -> {
            replacement.accept(arguments);
            return null;
        });
    }
}
