//! How much memory the process may use.

use std::path::Path;

pub(super) fn default_budget() -> usize {
    machine_memory() / 4 * 3
}

/// The memory of the machine or the container in bytes, or 4 GiB where that cannot be read.
pub fn machine_memory() -> usize {
    usable_memory(|path| std::fs::read_to_string(path).ok()).unwrap_or(u32::MAX as usize)
}

fn usable_memory(read: impl Fn(&str) -> Option<String>) -> Option<usize> {
    let machine = read("/proc/meminfo").and_then(|text| {
        let kib = text.strip_prefix("MemTotal:")?.split_whitespace().next()?;
        kib.parse::<usize>().ok()?.checked_mul(1024)
    });
    let groups = read("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().flat_map(limit_files).filter_map(|file| read(&file)?.trim().parse().ok());
    limits.chain(machine).min()
}

/// The files that may hold a limit for one line of `/proc/self/cgroup`, in version 2 or 1 (cgroups(7)). A container
/// may see its own group as the root.
fn limit_files(line: &str) -> Vec<String> {
    let (root, name, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => ("", "memory.max", group),
        [_, "memory", group] => ("/memory", "memory.limit_in_bytes", group),
        _ => return Vec::new(),
    };
    Path::new(group)
        .ancestors()
        .map(|group| format!("/sys/fs/cgroup{root}{}", group.join(name).display()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_the_machine_and_either_kind_of_cgroup_counts() {
        for (groups, file, limit, usable) in [
            ("0::/pod/app", "/sys/fs/cgroup/pod/memory.max", "2000\n", 2000),
            ("0::/pod/app", "/sys/fs/cgroup/pod/app/memory.max", "max\n", 4096),
            (
                "5:cpu:/a\n4:memory:/docker/7\n0::/",
                "/sys/fs/cgroup/memory/memory.limit_in_bytes",
                "3000\n",
                3000,
            ),
            ("4:memory:/", "/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n", 4096),
        ] {
            let files =
                [("/proc/meminfo", "MemTotal:  4 kB\n"), ("/proc/self/cgroup", groups), (file, limit)];
            let read = |path: &str| files.iter().find(|it| it.0 == path).map(|it| it.1.to_owned());
            assert_eq!(usable_memory(read), Some(usable), "{groups}");
        }
    }
}
