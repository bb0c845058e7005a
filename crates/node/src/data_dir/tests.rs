use super::*;

const CLUSTER: ClusterId = ClusterId(7);

fn data_dir(path: &Path, node: u16, port: u16) -> DataDir {
    let (node, address) = (NodeId(node), ([127, 0, 0, 1], port).into());
    DataDir::new(
        path.into(),
        Claimant { node, address, lock: LockId::random() },
        Mount::default(),
        false,
    )
}

/// A node that has joined the cluster and written one file.
fn used(path: &Path, node: u16) -> DataDir {
    let dir = data_dir(path, node, 1);
    dir.join(CLUSTER);
    dir.dir("shard-0").create("file").unwrap();
    dir
}

#[test]
fn the_workers_of_one_run_share_a_directory_and_keep_out_every_other_run_until_the_last_is_gone() {
    let scratch = tempfile::tempdir().unwrap();
    let first = used(scratch.path(), 0);
    let second = DataDir::new(scratch.path().into(), first.0.claimant, Mount::default(), false);
    second.root().unwrap();
    drop(first);
    let next_run = data_dir(scratch.path(), 0, 1);
    assert!(matches!(next_run.root(), Err(DataDirError::InUse(_))));
    drop(second);
    next_run.root().unwrap();
}

#[test]
fn a_disk_that_is_swapped_in_under_a_worker_is_not_touched_and_its_own_is_taken_back() {
    let scratch = tempfile::tempdir().unwrap();
    let [ours, theirs, aside] = ["a", "b", "c"].map(|name| scratch.path().join(name));
    let mut fs = used(&ours, 0).dir("shard-0");
    drop(used(&theirs, 1));
    fs::rename(&ours, &aside).and_then(|()| fs::rename(&theirs, &ours)).unwrap();
    assert!(fs.remove("file").unwrap_err().to_string().contains("is the disk of node 1"));
    assert!(fs.create("new").is_err() && fs.list().is_err());
    assert_eq!(fs::read_dir(ours.join("shard-0")).unwrap().count(), 1);

    fs::rename(&ours, &theirs).and_then(|()| fs::rename(&aside, &ours)).unwrap();
    assert_eq!(fs.list().unwrap().len(), 1);
}

#[test]
fn another_clusters_disk_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    drop(used(scratch.path(), 0));
    let dir = data_dir(scratch.path(), 0, 1);
    assert_eq!(dir.create_root().unwrap().origin.cluster, Some(CLUSTER));
    dir.join(ClusterId(8));
    assert!(matches!(dir.root(), Err(DataDirError::OtherCluster { .. })));
}

#[test]
fn shards_with_no_intact_label_are_claimed_only_once_the_cluster_has_served_with_them() {
    let scratch = tempfile::tempdir().unwrap();
    drop(used(scratch.path(), 0));
    let path = scratch.path().join(label::FILE);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("node 0", "node 2")).unwrap();
    let dir = used_again(scratch.path(), 1);
    assert_eq!(Label::read(scratch.path()), None);
    dir.confirm();
    dir.root().unwrap();
    assert_eq!(Label::read(scratch.path()).unwrap().node, NodeId(1));
}

fn used_again(path: &Path, node: u16) -> DataDir {
    let dir = data_dir(path, node, 1);
    dir.join(CLUSTER);
    dir.root().unwrap();
    dir
}

#[test]
fn a_lock_ends_with_its_holder_though_a_child_that_is_starting_shares_the_descriptor() {
    let scratch = tempfile::tempdir().unwrap();
    let holder = used(scratch.path(), 0);
    let _inherited = holder.root().unwrap().unwrap().dir.try_clone().unwrap();
    drop(holder);
    data_dir(scratch.path(), 0, 1).root().unwrap();
}

#[test]
fn only_a_copy_at_another_address_is_a_clone_and_it_stays_one_until_it_has_served() {
    let scratch = tempfile::tempdir().unwrap();
    let [original, copy] = ["a", "b"].map(|name| scratch.path().join(name));
    drop(used(&original, 0));
    fs::create_dir(&copy).unwrap();
    fs::copy(original.join(label::FILE), copy.join(label::FILE)).unwrap();
    let is_copy = |path, port| {
        let dir = data_dir(path, 0, port);
        dir.join(CLUSTER);
        dir.create_root().unwrap().origin.is_copy
    };
    assert!(!is_copy(&original, 2));
    assert!(is_copy(&copy, 3) && is_copy(&copy, 3));
    assert!(!is_copy(&copy, 1));

    fs::copy(original.join(label::FILE), copy.join(label::FILE)).unwrap();
    let served = data_dir(&copy, 0, 3);
    served.join(CLUSTER);
    served.confirm();
    served.root().unwrap();
    drop(served);
    assert!(!is_copy(&copy, 4));
}
