package dev.wildhearth.runtime.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links the system calls for which neither Java nor Netty has an API. */
final class CLibrary {
    private CLibrary() {}

    @SuppressWarnings("restricted")
    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
