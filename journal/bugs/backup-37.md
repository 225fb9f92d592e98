# backup-37: A running `backup follow` stopped a commit log whose disks were put back

See [upgrade-2](upgrade-2.md).
