package dev.wildhearth.gateway.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Stores byte strings in chains of reusable pages, within long-lived arrays. A stored string is no object, so the
 * garbage collector neither marks nor moves it; see journal/design/gateway-memory.md.
 */
final class PagePool {
    private static final int PAGE_BYTES = 1024;

    /** With its header, a slab is just below a power of two, so slabs fill the collector's regions. */
    private static final int PAGES_PER_SLAB = 127;

    private static final int NO_PAGE = -1;

    private final List<byte[]> slabs = new ArrayList<>();

    /** By page, its successor in a stored string or in the free list. */
    private final IntArrayList nextPages = new IntArrayList();

    private int firstFreePage = NO_PAGE;

    /** Returns the memory that a string of {@code length} bytes occupies. */
    static int computeReservedBytes(int length) {
        return Math.ceilDiv(length, PAGE_BYTES) * (PAGE_BYTES + Integer.BYTES);
    }

    /** Returns the first page of a copy of {@code bytes}, which is valid until {@link #freePages}. */
    int storeBytes(byte[] bytes) {
        int firstPage = NO_PAGE;
        for (int index = Math.ceilDiv(bytes.length, PAGE_BYTES) - 1; index >= 0; index--) {
            int page = allocatePage();
            int offset = index * PAGE_BYTES;
            System.arraycopy(
                    bytes, offset, getSlab(page), getSlabOffset(page), Math.min(PAGE_BYTES, bytes.length - offset));
            nextPages.set(page, firstPage);
            firstPage = page;
        }
        return firstPage;
    }

    /** Appends the string of {@code length} bytes that starts in {@code firstPage}. */
    void appendBytes(int firstPage, int length, FrameBuilder frame) {
        int page = firstPage;
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            frame.appendRaw(getSlab(page), getSlabOffset(page), Math.min(PAGE_BYTES, length - offset));
            page = nextPages.getInt(page);
        }
    }

    /** Returns a copy of the string of {@code length} bytes that starts in {@code firstPage}. */
    byte[] copyBytes(int firstPage, int length) {
        byte[] bytes = new byte[length];
        int page = firstPage;
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            System.arraycopy(getSlab(page), getSlabOffset(page), bytes, offset, Math.min(PAGE_BYTES, length - offset));
            page = nextPages.getInt(page);
        }
        return bytes;
    }

    void freePages(int firstPage) {
        for (int page = firstPage; page != NO_PAGE; ) {
            int nextPage = nextPages.set(page, firstFreePage);
            firstFreePage = page;
            page = nextPage;
        }
    }

    long getSlabBytes() {
        return (long) nextPages.size() * PAGE_BYTES;
    }

    /**
     * Releases the slabs that the stored strings do not need. {@code relocateAll} must replace the first page of every
     * string by the result of the given function.
     */
    void releaseSlabs(Consumer<IntUnaryOperator> relocateAll) {
        var freePages = new IntArrayList();
        for (int page = firstFreePage; page != NO_PAGE; page = nextPages.getInt(page)) {
            freePages.add(page);
        }
        int slabCount = Math.ceilDiv(nextPages.size() - freePages.size(), PAGES_PER_SLAB);
        int pageCount = slabCount * PAGES_PER_SLAB;
        firstFreePage = NO_PAGE;
        freePages.forEach((int page) -> {
            if (page < pageCount) {
                nextPages.set(page, firstFreePage);
                firstFreePage = page;
            }
        });
        relocateAll.accept(firstPage -> relocatePages(firstPage, pageCount));
        slabs.subList(slabCount, slabs.size()).clear();
        nextPages.size(pageCount);
    }

    /** Moves a string's pages to free ones below {@code pageCount}, and returns its first page. */
    private int relocatePages(int firstPage, int pageCount) {
        int newFirstPage = firstPage;
        int previousPage = NO_PAGE;
        for (int page = firstPage; page != NO_PAGE; page = nextPages.getInt(page)) {
            if (page >= pageCount) {
                int newPage = allocatePage();
                System.arraycopy(
                        getSlab(page), getSlabOffset(page), getSlab(newPage), getSlabOffset(newPage), PAGE_BYTES);
                nextPages.set(newPage, nextPages.getInt(page));
                if (previousPage == NO_PAGE) {
                    newFirstPage = newPage;
                } else {
                    nextPages.set(previousPage, newPage);
                }
                page = newPage;
            }
            previousPage = page;
        }
        return newFirstPage;
    }

    private int allocatePage() {
        if (firstFreePage == NO_PAGE) {
            slabs.add(new byte[PAGES_PER_SLAB * PAGE_BYTES]);
            for (int index = 0; index < PAGES_PER_SLAB; index++) {
                nextPages.add(firstFreePage);
                firstFreePage = nextPages.size() - 1;
            }
        }
        int page = firstFreePage;
        firstFreePage = nextPages.getInt(page);
        return page;
    }

    private byte[] getSlab(int page) {
        return slabs.get(page / PAGES_PER_SLAB);
    }

    private static int getSlabOffset(int page) {
        return page % PAGES_PER_SLAB * PAGE_BYTES;
    }
}
