package dev.wildhearth.gateway.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores byte strings in reusable pages of long-lived arrays. Cached terrain outlives a young collection, so separate
 * arrays would be copied during every pause of the garbage collector; see journal/fan-out.md.
 */
final class PagePool {
    private static final int PAGE_BYTES = 512;
    private static final int PAGES_PER_SLAB = 256;

    /** A stored byte string, which is valid until it is freed. */
    record Allocation(int[] pages, int length) {
        int getReservedBytes() {
            return pages.length * (PAGE_BYTES + Integer.BYTES);
        }
    }

    private final List<byte[]> slabs = new ArrayList<>();
    private final IntArrayList freePages = new IntArrayList();

    Allocation storeBytes(byte[] bytes) {
        int[] pages = new int[Math.ceilDiv(bytes.length, PAGE_BYTES)];
        for (int index = 0; index < pages.length; index++) {
            int page = allocatePage();
            int offset = index * PAGE_BYTES;
            System.arraycopy(
                    bytes, offset, getSlab(page), getSlabOffset(page), Math.min(PAGE_BYTES, bytes.length - offset));
            pages[index] = page;
        }
        return new Allocation(pages, bytes.length);
    }

    void appendBytes(Allocation allocation, FrameBuilder frame) {
        int offset = 0;
        for (int page : allocation.pages()) {
            frame.appendRaw(getSlab(page), getSlabOffset(page), Math.min(PAGE_BYTES, allocation.length() - offset));
            offset += PAGE_BYTES;
        }
    }

    void freePages(Allocation allocation) {
        freePages.addElements(freePages.size(), allocation.pages());
    }

    private int allocatePage() {
        if (freePages.isEmpty()) {
            for (int index = 0; index < PAGES_PER_SLAB; index++) {
                freePages.add(slabs.size() * PAGES_PER_SLAB + index);
            }
            slabs.add(new byte[PAGES_PER_SLAB * PAGE_BYTES]);
        }
        return freePages.popInt();
    }

    private byte[] getSlab(int page) {
        return slabs.get(page / PAGES_PER_SLAB);
    }

    private static int getSlabOffset(int page) {
        return page % PAGES_PER_SLAB * PAGE_BYTES;
    }
}
