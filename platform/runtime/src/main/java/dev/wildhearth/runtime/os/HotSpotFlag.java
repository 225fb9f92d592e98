package dev.wildhearth.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * A flag of the type {@code intx} in this JVM, which the JVM's own interfaces can only read. Its address comes from the
 * tables that HotSpot exports for debuggers.
 */
@SuppressWarnings("restricted")
final class HotSpotFlag {
    private final MemorySegment value;

    private HotSpotFlag(MemorySegment value) {
        this.value = value;
    }

    /** Throws an unchecked exception unless the address that it finds holds the value that the JVM reports. */
    static HotSpotFlag findFlag(String name) {
        var tables = new Tables(SymbolLookup.libraryLookup(
                Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm")),
                Arena.global()));
        long firstFlag = readLong(tables.readFlagField("flags", "Address"));
        long flagCount = readLong(tables.readFlagField("numFlags", "Address"));
        long nameOffset = tables.readFlagField("_name", "Offset");
        long flagBytes = tables.readColumn("Type", "Size", row -> tables.hasText("Type", "TypeName", row, "JVMFlag"));
        for (long flag = firstFlag; flag < firstFlag + flagCount * flagBytes; flag += flagBytes) {
            if (isText(readLong(flag + nameOffset), name)) {
                long address = readLong(flag + tables.readFlagField("_addr", "Offset"));
                String reportedValue = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption(name)
                        .getValue();
                if (Long.toString(readLong(address)).equals(reportedValue)) {
                    return new HotSpotFlag(MemorySegment.ofAddress(address).reinterpret(Long.BYTES));
                }
            }
        }
        throw new IllegalStateException("cannot locate a flag of the JVM: name=" + name);
    }

    long getValue() {
        return value.get(JAVA_LONG, 0);
    }

    void setValue(long newValue) {
        value.set(JAVA_LONG, 0, newValue);
    }

    private static long readLong(long address) {
        return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
    }

    private static boolean isText(long address, String expectedText) {
        return address != 0
                && MemorySegment.ofAddress(address)
                        .reinterpret(Integer.MAX_VALUE)
                        .getString(0)
                        .equals(expectedText);
    }

    /** The tables {@code Struct} and {@code Type}. A symbol gives each column's offset, and a row without a type name ends each. */
    private static final class Tables {
        private final SymbolLookup symbols;
        private final Map<String, Long> valuesBySuffix = new HashMap<>();

        Tables(SymbolLookup symbols) {
            this.symbols = symbols;
        }

        long readFlagField(String fieldName, String column) {
            return readColumn(
                    "Struct",
                    column,
                    row -> hasText("Struct", "TypeName", row, "JVMFlag")
                            && hasText("Struct", "FieldName", row, fieldName));
        }

        long readColumn(String table, String column, LongPredicate isExpectedRow) {
            long rowBytes = readSymbol(table + "EntryArrayStride");
            for (long row = readSymbol(table + "s"); readCell(table, "TypeName", row) != 0; row += rowBytes) {
                if (isExpectedRow.test(row)) {
                    return readCell(table, column, row);
                }
            }
            throw new IllegalStateException("the JVM does not describe its flags: table=" + table);
        }

        boolean hasText(String table, String column, long row, String expectedText) {
            return isText(readCell(table, column, row), expectedText);
        }

        private long readCell(String table, String column, long row) {
            return readLong(row + readSymbol(table + "Entry" + column + "Offset"));
        }

        private long readSymbol(String suffix) {
            return valuesBySuffix.computeIfAbsent(
                    suffix,
                    _ -> readLong(symbols.findOrThrow("gHotSpotVM" + suffix).address()));
        }
    }
}
