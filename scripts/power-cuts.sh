#!/bin/bash
# Cuts the power of a virtual machine again and again while it writes Raft logs, and checks that every
# write which it had reported is there at the next boot, both in the log and in the record of its end.
# Each disk has a write cache, and loses all that was not flushed.
#
#     scripts/power-cuts.sh KERNEL [CUTS]
#
# KERNEL is an unpacked Debian kernel package for amd64, or / for an installed one. This needs the
# packages qemu-system-x86, nbdkit, busybox-static, kmod, cpio, xfsprogs and btrfs-progs.
set -euo pipefail
kernel=$(realpath "$1") cuts=${2:-20}
version=$(find "$kernel/lib/modules" -mindepth 1 -maxdepth 1 -printf '%f\n' | sort -V | tail -1)
disks=(ext4 ext4-journalled ext4-fast-commit xfs xfs-copied btrfs)
work=$(mktemp -d)
running=()
cut() {
  if kill -9 "${running[@]}" 2>/dev/null; then wait "${running[@]}" 2>/dev/null || true; fi
  running=()
}
trap 'cut; rm -rf "$work"' EXIT

mkdir -p "$work"/root/{bin,dev,proc,modules}
CGO_ENABLED=0 GOOS=linux GOARCH=amd64 go -C "$(dirname "$0")/.." test -c -ldflags=-s -o "$work/root/writer" ./internal/replica/raftgroup
cd "$work"
cp "$(command -v busybox)" root/bin
[ -e "$kernel/lib/modules/$version/modules.dep" ] || depmod -b "$kernel" "$version"
modprobe -d "$kernel" -S "$version" --show-depends -a crc32c_generic virtio_pci virtio_blk virtio_console ext4 xfs btrfs |
	awk '$1 == "insmod" && !seen[$2]++ { printf "%s root/modules/%02d.ko\n", $2, NR }' | xargs -L1 cp
cat >root/init <<-'END'
	#!/bin/busybox sh
	/bin/busybox --install /bin
	mount -t devtmpfs dev /dev && mount -t proc proc /proc
	for module in /modules/*; do insmod "$module"; done
END
devices=(-device virtio-serial-pci) letters=abcdefgh
for i in "${!disks[@]}"; do
	disk=${disks[i]} options=defaults copies=false
	truncate -s 320M "$disk.img"
	case $disk in
	ext4-fast-commit) mkfs.ext4 -q -b 4096 -O fast_commit "$disk.img" ;;
	ext4*) mkfs.ext4 -q -b 4096 "$disk.img" ;;
	*) "mkfs.${disk%%-*}" -q "$disk.img" >/dev/null ;;
	esac
	[ "$disk" != ext4-journalled ] || options=data=journal
	[ "$disk" != xfs-copied ] || copies=true
	echo "mkdir /$disk && mount -t ${disk%%-*} -o $options /dev/vd${letters:i:1} /$disk &&" \
		"/writer -test.run WriteUntilThePowerIsCut -power-cut-dir /$disk/data -power-cut-copies=$copies >/dev/vport0p$((i + 1)) 2>&1 &" >>root/init
	devices+=(-drive "file=nbd+unix:///?socket=$disk.socket,format=raw,if=virtio" -chardev "file,id=$disk,path=$disk.out" -device "virtserialport,chardev=$disk")
done
echo wait >>root/init
chmod +x root/init
(cd root && find . | cpio --quiet -o -H newc) >initrd

declare -A reported lost
for ((boot = 0; boot <= cuts; boot++)); do
	rm -f ./*.socket ./*.out
	for disk in "${disks[@]}"; do
		TMPDIR=. nbdkit --foreground --unix "$disk.socket" --filter=cache file "$disk.img" cache=writeback cache-min-block-size=4K &
		running+=($!)
		until [ -S "$disk.socket" ]; do sleep 0.05; done
	done
	qemu-system-x86_64 -m 512 -nodefaults -display none -serial file:console -kernel "$kernel/boot/vmlinuz-$version" -initrd initrd \
		-append 'console=ttyS0 quiet cryptomgr.notests' "${devices[@]}" 2>qemu.log &
	running=($! "${running[@]}")
	SECONDS=0
	for disk in "${disks[@]}"; do
		until grep -qs '^wrote' "$disk.out"; do
			if ((SECONDS > 600)) || grep -qs FAIL "$disk.out"; then
				tail qemu.log console "$disk.out"
				exit 1
			fi
			sleep 0.2
		done
	done
	sleep "$((1 + RANDOM % 3)).$((RANDOM % 10))"
	cut
	for disk in "${disks[@]}"; do
		read -r _ log end <"$disk.out"
		if ((log < ${reported[$disk]:-0} || end < ${reported[$disk]:-0})); then
			echo "cut $boot on $disk: write ${reported[$disk]} was reported, and the log has $log and its end $end"
			lost[$disk]=$((${lost[$disk]:-0} + 1))
		fi
		reported[$disk]=$(awk '/^wrote .* shared/ { n = $2 } END { print n }' "$disk.out")
	done
done
failed=0
for disk in "${disks[@]}"; do
	shared=$(awk '/^wrote/ { n++ } /true$/ { s++ } END { printf "%d", 100 * s / n }' "$disk.out")
	echo "$disk: ${lost[$disk]:-0} of $cuts cuts lost a write; ${reported[$disk]} writes, $shared% with the quick way on"
	failed=$((failed + ${lost[$disk]:-0}))
done
((failed == 0))
